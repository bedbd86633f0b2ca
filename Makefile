# The front door. CMake and Ninja do the building; this file says what to build and check.
JOBS ?= $(shell nproc)
PYTHON := /usr/bin/python3

.NOTPARALLEL:
.PHONY: all bench demo package packages test lint unit-test address-test thread-test cluster-test fuzz clean

all: build/build.ninja
	ninja -C build -j$(JOBS) spillway

demo: all
	@tools/demo

bench: all
	bench/main_job/run --report build/bench-report

package: all
	@tools/package

packages:
	@tools/install-packages

build/build.ninja: | packages
	cmake -S . -B build -G Ninja

build-%/build.ninja: | packages
	cmake -S . -B build-$* -G Ninja -DSPILLWAY_SANITIZER=$*

test: unit-test cluster-test address-test thread-test lint

unit-test: build/build.ninja
	ninja -C build -j$(JOBS)
	ctest --test-dir build -j$(JOBS) --output-on-failure

address-test thread-test: %-test: build-%/build.ninja
	ninja -C build-$* -j$(JOBS)
	ctest --test-dir build-$* -j$(JOBS) --output-on-failure

cluster-test: all
	$(PYTHON) -m pytest test -q -n $$(( ($(JOBS) + 7) / 8 ))

fuzz: build-fuzzer/build.ninja
	ninja -C build-fuzzer -j$(JOBS) fuzzers
	tools/fuzz $(TARGETS)

lint: build/build.ninja
	tools/format --check
	tools/check-layers
	tools/tidy

clean:
	rm -rf build build-address build-thread build-fuzzer
