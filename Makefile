.PHONY: all demo package check test test-inputs test-sanitize test-thread test-aarch64 fuzz soak \
  bench lint clean build-tests build-sanitize build-thread build-aarch64 build-packages \
  test-packages thread-packages

all:
	scripts/install-packages.sh build
	cmake --preset release
	cmake --build --preset release --target zephyr

demo: all
	scripts/install-packages.sh demo
	build/release/zephyr up scenarios/demo.toml --state-dir build/demo --demo \
	  --set record.retention_s=600

package: all
	scripts/install-packages.sh package
	cmake --build --preset release --target zephyr_client_c
	cpack --config build/release/CPackConfig.cmake -B build/packages

# After a small change: the unit tests, and the linters on the files that differ from HEAD.
check: build-tests
	ctest --preset release --parallel $$(nproc) --progress
	scripts/install-packages.sh lint
	git diff --name-only -z --diff-filter=d HEAD | xargs -0 -r scripts/lint.sh

# The timing tests need idle cores, so they wait for any job that holds build/cores.lock.
PYTEST = /usr/bin/python3 -m pytest -ra --durations 10
test: test-inputs
	ctest --preset release --parallel $$(nproc)
	$(PYTEST) --numprocesses $$(( ($$(nproc) + 1) / 2 )) tests/audit tests/e2e -m 'not timing'
	flock build/cores.lock \
	  $(PYTEST) --numprocesses $$(( ($$(nproc) + 3) / 4 )) tests/e2e tests/known_issues -m timing

# The releases from 0.2.0 to 0.4.0, whose relays and stored data the upgrade tests start from.
# A source archive has no history to build them from, and those tests are skipped.
ifneq ($(wildcard .git),)
RELEASES = build/released/1d7ad64a/zephyr build/released/f418d12/zephyr \
  build/released/8b53ca3/zephyr build/released/zephyr
endif
TOOLS = build/tools/usr/bin/promtool build/tools/usr/sbin/nginx
test-inputs: build-tests $(RELEASES) $(TOOLS) build/ffmpeg/bin/ffmpeg web/node_modules

build-tests: | test-packages
	cmake --preset release
	cmake --build --preset release

test-packages: | build-packages
thread-packages: | test-packages
build-packages test-packages thread-packages:
	scripts/install-packages.sh $(@:-packages=)

build/released/1d7ad64a/zephyr: RELEASED_COMMIT = 1d7ad64a
build/released/f418d12/zephyr: RELEASED_COMMIT = f418d12
build/released/8b53ca3/zephyr: RELEASED_COMMIT = 8b53ca3
build/released/zephyr: RELEASED_COMMIT = 5e72855
$(RELEASES): | test-packages
	mkdir -p $(@D)/source
	git archive $(RELEASED_COMMIT) | tar -x -C $(@D)/source
	cd $(@D)/source && cmake --preset release && cmake --build --preset release -t zephyr
	mv $(@D)/source/build/release/zephyr $@
	rm -rf $(@D)/source

# Unpacked, because installing these packages would start their servers.
build/tools/usr/bin/promtool: PACKAGE = prometheus
build/tools/usr/sbin/nginx: PACKAGE = nginx
$(TOOLS): | test-packages
	mkdir -p build/tools
	cd build/tools && apt-get download $(PACKAGE) && dpkg-deb -x $(PACKAGE)_*.deb .

# Debian 12's ffmpeg lacks Enhanced RTMP and WHIP. Without micromamba, their tests are skipped.
build/ffmpeg/bin/ffmpeg:
	-micromamba create --quiet --yes --prefix $(CURDIR)/build/ffmpeg --channel conda-forge ffmpeg=9.0

web/node_modules: web/package-lock.json | test-packages
	cd web && npm ci --silent

build-sanitize build-thread build-aarch64: | test-packages
	cmake --preset $(@:build-%=%)
	cmake --build --preset $(@:build-%=%)

test-sanitize: build-sanitize
	ctest --preset sanitize --parallel $$(nproc)

build-thread: | thread-packages
test-thread: build-thread
	scripts/test-thread.sh

# The client library for a phone's processor, under emulation, against this machine's relay.
build-aarch64: build/aarch64-sysroot
test-aarch64: all build-aarch64
	ctest --preset aarch64 --parallel $$(nproc)
	ZEPHYR_CLIENT_PRESET=aarch64 /usr/bin/python3 -m pytest tests/e2e/test_c_library.py

build/aarch64-sysroot: scripts/create-sysroot.sh
	scripts/install-packages.sh aarch64
	rm -rf $@
	scripts/create-sysroot.sh $@

FUZZ_SECONDS = 600
fuzz:
	scripts/install-packages.sh build fuzz
	cmake --preset fuzz
	cmake --build --preset fuzz
	basename -s _fuzzer.cpp tests/fuzz/*_fuzzer.cpp | \
	  xargs -P $$(nproc) -I NAME scripts/fuzz.sh NAME $(FUZZ_SECONDS)

# One hour of client churn; see docs/testing/development.md.
soak: all
	scripts/install-packages.sh soak
	rm -rf build/soak
	PYTHONPATH=tests /usr/bin/python3 -m audit.soak --output build/soak

# Options go in BENCH_ARGS, such as BENCH_ARGS='--srs PATH'; see docs/performance.md.
bench: all
	scripts/install-packages.sh test bench
	cmake --build --preset release --target rtmp_load minimal_edge minimal_forwarder \
	  backbone_peer
	/usr/bin/python3 benchmarks/compare_servers.py $(BENCH_ARGS)
	/usr/bin/python3 benchmarks/compare_transit.py
	/usr/bin/python3 benchmarks/hub_transit.py

lint: all
	scripts/install-packages.sh lint
	scripts/lint.sh

clean:
	rm -rf build
