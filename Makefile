.PHONY: all demo test test-sanitize lint clean

all:
	scripts/install-packages.sh build
	cmake --preset release
	cmake --build --preset release --target zephyr

demo: all
	scripts/install-packages.sh test
	build/release/zephyr up scenarios/demo.toml --state-dir build/demo --demo

test: all
	scripts/install-packages.sh test
	cmake --build --preset release
	ctest --preset release --parallel $$(nproc)
	/usr/bin/python3 -m pytest tests/e2e

test-sanitize:
	scripts/install-packages.sh build test
	cmake --preset sanitize
	cmake --build --preset sanitize
	ctest --preset sanitize --parallel $$(nproc)

lint: all
	scripts/install-packages.sh lint
	scripts/lint.sh

clean:
	rm -rf build
