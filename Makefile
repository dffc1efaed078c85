PRESET ?= release
BUILD_DIRECTORY := build/$(PRESET)
# A system test's cluster has about 25 processes, which mostly wait.
SYSTEM_TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 1) / 2 )))
PYTEST = EAGERPIPE_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) /usr/bin/python3 -m pytest

.PHONY: build configure demo check test lint format package

build: configure
	cmake --build $(BUILD_DIRECTORY) --target eagerpipe eagerpipe-bench eagerpipe_client_api

configure:
	@scripts/install-packages build
	@scripts/install-openssl
	cmake --preset $(PRESET) --log-level=WARNING

# CAPTURE=FILE sends that file instead of generated traffic.
demo: configure
	cmake --build $(BUILD_DIRECTORY) --target eagerpipe
	scripts/demo $(BUILD_DIRECTORY)/eagerpipe $(if $(CAPTURE),"$$CAPTURE")

# The unit and simulator tests.
check: configure
	@scripts/install-packages test
	cmake --build $(BUILD_DIRECTORY)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $$(nproc) --output-on-failure

# Installing Debian's prometheus would start a service on every interface. With loadgroup, a worker takes one test at a
# time, so the longest ones start first.
test: check
	@scripts/unpack-package prometheus
	$(PYTEST) -n $(SYSTEM_TEST_JOBS) --dist loadgroup -m 'not exclusive'
	$(PYTEST) -m exclusive

lint: configure
	@scripts/install-packages lint
	scripts/lint

package: configure
	@scripts/install-packages package
	scripts/build-optimized
	cpack --config build/optimized/CPackConfig.cmake
	mkdir -p build/packages
	mv build/optimized/cpack/*.deb build/optimized/cpack/*.tar.gz build/packages

format:
	git ls-files '*.cpp' '*.h' | xargs clang-format-16 -i
