# The front door. CMake and Ninja do the building; this file says what to build and check.
JOBS ?= $(shell nproc)
PYTHON := /usr/bin/python3
# How many tests that start clusters run at a time. tools/run-tests also looks at the memory and the disk.
WORKERS ?= $(shell echo $$(( ($(JOBS) + 5) / 6 )))
RESULTS = $(CURDIR)/build/test-results/$@.xml
PYTEST = $(PYTHON) -m pytest test -q -n $(WORKERS) --junit-xml '$(RESULTS)'

.NOTPARALLEL:
.PHONY: all bench chaos demo demo-zones lists profile package packages all-packages simulate fuzz clean
.PHONY: test check sanitize lint quick-lint tidy programs address-programs thread-programs
.PHONY: unit-test simulation-test address-test thread-test cluster-test differential-test gateway-test driver-test timing-test cluster-check

all: build/build.ninja
	ninja -C build -j$(JOBS) spillway
	@tools/profile-age

# Takes a new cmake/spillway.proftext, by which the layers are compiled: see CONTRIBUTING.md.
profile: | all-packages
	cmake -S . -B build-profile -G Ninja -DSPILLWAY_PROFILE=generate
	ninja -C build-profile -j$(JOBS) spillway load_generator
	bench/profile/train build-profile/spillway $(TRAIN_FLAGS)
	$(MAKE) all

lists: all-packages all
	tools/generate-lists >docs/reference/lists.md

demo: all
	@tools/demo

demo-zones: all-packages all
	ninja -C build -j$(JOBS) load_generator
	@bench/zone_loss --scale 4096 --steps kill return warm switchover --seconds 30 --up memory-nodes=4 remote-memory=1GiB

bench: all-packages all
	bench/main_job/run --report build/bench-report $(BENCH_FLAGS)
	bench/working_day/run --report build/bench-report $(WORKING_DAY_FLAGS)

# An hour of random faults, the planted bugs, and the table of limits: see test/chaos/README.md.
# Each part takes further arguments from a variable, to run less of it.
chaos: all-packages all
	status=0; \
	test/chaos/run random --seeds $$(seq 14) --seconds 180 $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds $$(seq 15 20) --seconds 180 --page-stores 3 $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds $$(seq 21 24) --seconds 180 --workloads accounts cargo users $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 25 26 --seconds 180 --tls --keepers 5 --standbys 2 $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 27 28 --seconds 180 --tls --archive --further $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 29 30 --seconds 180 --page-stores 2 --crossed --workloads savings cargo $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 31 32 --seconds 180 --page-stores 2 --compound --workloads accounts daybook stocktaking migrations $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 33 34 --seconds 180 --page-stores 3 --lasting --operators --workloads tariffs lockers receipts revocations $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 35 36 --seconds 180 --zones --workloads invoices accounts $(RANDOM_FLAGS) || status=1; \
	test/chaos/run random --seeds 37 38 39 --seconds 180 --gateways --workloads cashiers accounts $(RANDOM_FLAGS) || status=1; \
	test/chaos/planted_bugs/run $(PLANTED_BUGS) || status=1; \
	test/chaos/run limits $(LIMITS_FLAGS) || status=1; \
	exit $$status

package: all
	@tools/package

packages:
	@tools/install-packages

all-packages:
	@tools/install-packages --all

build/build.ninja: | packages
	cmake -S . -B build -G Ninja

build-%/build.ninja: | all-packages
	cmake -S . -B build-$* -G Ninja -DSPILLWAY_SANITIZER=$*

# These run the C++ tests, and the targets below as further stages, side by side: see CONTRIBUTING.md.
test check sanitize unit-test simulation-test address-test thread-test: all-packages
	@tools/run-tests $@ --cores $(JOBS)

programs: build/build.ninja | all-packages
	ninja -C build -j$(JOBS)

address-programs thread-programs: %-programs: build-%/build.ninja
	ninja -C build-$* -j$(JOBS)

cluster-test: programs
	$(PYTEST) -m 'not timing'

# Apart from the fault tests, and with one cluster for each file.
differential-test: programs
	SPILLWAY_SEEDS=$${SPILLWAY_SEEDS:-10} $(subst pytest test,pytest test/differential,$(PYTEST)) --dist loadfile -m 'not timing'

# The tests of clients and the differential tests once more, through a gateway.
gateway-test: programs
	THROUGH_GATEWAY=1 $(subst pytest test,pytest test/clients test/differential,$(PYTEST)) --dist loadfile -m 'not timing'

# Stock drivers meet a failover and an outage at every place between two of their messages. `make test` takes a sample.
driver-test: programs
	EVERY_PLACE=1 $(subst pytest test,pytest test/clients/test_drivers_under_faults.py,$(PYTEST))

cluster-check: programs
	$(PYTEST) -m 'not timing and not slow'

timing-test: programs
	$(PYTEST) -m timing

# A search for tests that fail by chance: see CONTRIBUTING.md.
PAUSE ?= 0.3
.PHONY: paused-test
paused-test: programs
	$(PYTEST) -m 'not timing' --pause-nodes $(PAUSE) --pause-seed $${PAUSE_SEED:-1}

# 100,000 seeds of the whole cluster: see test/simulation/README.md.
FIRST_SEED ?= 1
SEEDS ?= 100000
simulate: build/build.ninja
	ninja -C build -j$(JOBS) cluster_simulation
	build/cluster_simulation --first $(FIRST_SEED) --seeds $(SEEDS) --jobs $(JOBS)

fuzz: build-fuzzer/build.ninja
	ninja -C build-fuzzer -j$(JOBS) fuzzers
	JOBS=$(JOBS) tools/fuzz $(TARGETS)

lint: quick-lint tidy

quick-lint: all-packages
	@status=0; \
	for lint in 'format --check' check-layers check-waits check-docs lint-python; do tools/$$lint || status=1; done; \
	exit $$status

tidy: all-packages
	JOBS=$(JOBS) tools/tidy

clean:
	rm -rf build build-address build-thread build-fuzzer build-lint build-profile
