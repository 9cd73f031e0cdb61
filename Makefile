.PHONY: all demo package test test-sanitize test-thread test-aarch64 fuzz soak bench lint clean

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

PYTEST = /usr/bin/python3 -m pytest -ra --numprocesses $$(( ($$(nproc) + 3) / 4 ))
test: all build/tools/usr/bin/promtool build/ffmpeg/bin/ffmpeg build/released/zephyr \
  build/released/8b53ca3/zephyr
	scripts/install-packages.sh test package
	cd web && npm ci --silent
	cmake --build --preset release
	ctest --preset release --parallel $$(nproc)
	$(PYTEST) tests/audit tests/e2e -m 'not timing'
	$(PYTEST) tests/e2e -m timing
	$(PYTEST) tests/known_issues

# The releases 0.2.0 and 0.3.0, from which the upgrade tests start.
build/released/zephyr: RELEASED_COMMIT = 5e72855
build/released/8b53ca3/zephyr: RELEASED_COMMIT = 8b53ca3
build/released/zephyr build/released/8b53ca3/zephyr: | all
	mkdir -p $(@D)/source
	git archive $(RELEASED_COMMIT) | tar -x -C $(@D)/source
	cd $(@D)/source && cmake --preset release && cmake --build --preset release -t zephyr
	mv $(@D)/source/build/release/zephyr $@
	rm -rf $(@D)/source

# Unpacked, because installing the package would start a Prometheus server.
build/tools/usr/bin/promtool: | all
	mkdir -p build/tools
	cd build/tools && apt-get download prometheus && dpkg-deb -x prometheus_*.deb .

# Debian 12's ffmpeg lacks Enhanced RTMP and WHIP. Without micromamba, their tests are skipped.
build/ffmpeg/bin/ffmpeg:
	-micromamba create --quiet --yes --prefix $(CURDIR)/build/ffmpeg --channel conda-forge ffmpeg=9.0

test-sanitize:
	scripts/install-packages.sh build test
	cmake --preset sanitize
	cmake --build --preset sanitize
	ctest --preset sanitize --parallel $$(nproc)

test-thread:
	scripts/install-packages.sh build test thread
	cmake --preset thread
	cmake --build --preset thread
	scripts/test-thread.sh

# The client library for a phone's processor, under emulation, against this machine's relay.
test-aarch64: all build/aarch64-sysroot
	scripts/install-packages.sh test aarch64
	cmake --preset aarch64
	cmake --build --preset aarch64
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

# One hour of client churn; see docs/guarantees.md.
soak: all
	scripts/install-packages.sh soak
	rm -rf build/soak
	PYTHONPATH=tests /usr/bin/python3 -m audit.soak --output build/soak

# Options go in BENCH_ARGS, such as BENCH_ARGS='--srs PATH'; see docs/performance.md.
bench: all
	scripts/install-packages.sh test bench
	cmake --build --preset release --target rtmp_load minimal_forwarder backbone_peer
	/usr/bin/python3 benchmarks/compare_servers.py $(BENCH_ARGS)
	/usr/bin/python3 benchmarks/compare_transit.py
	/usr/bin/python3 benchmarks/hub_transit.py

lint: all
	scripts/install-packages.sh lint
	scripts/lint.sh

clean:
	rm -rf build
