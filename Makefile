PRESET ?= release
BUILD_DIRECTORY := build/$(PRESET)
# A system test starts a cluster of about 25 processes.
SYSTEM_TEST_JOBS := $(shell echo $$(( ($$(nproc) + 5) / 6 )))

.PHONY: build configure demo test lint format package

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

# Installing Debian's prometheus would start a service on every interface.
test: configure
	@scripts/install-packages test
	@scripts/unpack-package prometheus
	cmake --build $(BUILD_DIRECTORY)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $$(nproc) --output-on-failure
	EAGERPIPE_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) /usr/bin/python3 -m pytest -n $(SYSTEM_TEST_JOBS)

lint: configure
	@scripts/install-packages lint
	scripts/lint

package: build
	@scripts/install-packages package
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake
	mkdir -p build/packages
	mv $(BUILD_DIRECTORY)/cpack/*.deb $(BUILD_DIRECTORY)/cpack/*.tar.gz build/packages

format:
	git ls-files '*.cpp' '*.h' | xargs clang-format-16 -i
