VENV := $(CURDIR)/build/venv
MINIO := $(CURDIR)/build/minio
CXX_FILES = $(shell find src tests bench experiments -name '*.cc' -o -name '*.h')
CORE_COUNT := $(shell nproc)
SEED_COUNT ?= 1000
FUZZ_SECONDS ?= 10
PYTHON_3_10 ?= python3.10
# `make check` covers the changes since the common ancestor of HEAD and this commit.
BASE ?= main
TIDY_SOURCES ?= $(filter %.cc,$(CXX_FILES))
RELEASE_TARGETS ?= all
# A mount namespace that another process creates would keep the fault tests' volumes attached.
WITH_PRIVATE_MOUNTS := $(if $(filter 0,$(shell id -u)),unshare --mount)
# The sanitizer runtimes of GCC 12 cannot map their shadow memory under high-entropy ASLR.
WITHOUT_ASLR := setarch -R
# In depend mode, a cache miss runs only the compiler, and not the preprocessor before it.
WITH_JOB_POOL := env CCACHE_DEPEND=1 CCACHE_PREFIX=$(CURDIR)/scripts/run_in_pool.py
STAGE = @scripts/run-stage.sh $@
select_checks = $(shell /usr/bin/python3 scripts/select_checks.py $1 $(BASE))
# Makes build/units a CTest directory that holds the tests of the directories $1 under build/.
combine_unit_tests = mkdir -p build/units/Testing/Temporary && \
    cp tests/durations/ctest.txt build/units/Testing/Temporary/CTestCostData.txt && \
    echo 'subdirs($(addprefix ../,$1))' >build/units/CTestTestfile.cmake

# The pool serves its clients in proportion to their job counts. The simulations wait for the
# release build, so it gets the largest share.
UNITY_JOB_COUNT := $(shell echo $$((($(CORE_COUNT) + 2) / 3)))
# A test with time bounds gets four cores.
TIMED_WORKER_COUNT := $(shell echo $$(($(CORE_COUNT) < 4 ? 1 : $(CORE_COUNT) / 4)))
FUNCTIONAL_WORKER_COUNT := $(shell echo $$(((3 * $(CORE_COUNT) + 3) / 4)))
# By default, NumPy spins on every core in every worker, which starves the clusters.
PYTEST := $(WITH_PRIVATE_MOUNTS) env OPENBLAS_NUM_THREADS=1 pytest --durations=0 --durations-min=5

export PATH := $(VENV)/bin:$(MINIO)/bin:$(PATH):/usr/sbin:/sbin
export CMAKE_BUILD_PARALLEL_LEVEL ?= $(CORE_COUNT)
export CTEST_PARALLEL_LEVEL ?= $(CORE_COUNT)
export TSAN_OPTIONS := suppressions=$(CURDIR)/cmake/tsan-suppressions.txt
MAKEFLAGS += --no-print-directory

TEST_BUILDS := build-all build-asan build-tsan build-fuzz
PREREQUISITES := build build-packages test-packages test-tools $(TEST_BUILDS)
ALREADY_BUILT := $(addprefix --assume-old=,$(PREREQUISITES))

.PHONY: $(PREREQUISITES) demo package check check-stages test test-stages format lint lint-style \
        lint-types lint-tidy test-unit test-all-units test-sanitizers test-asan test-tsan \
        test-asan-cluster test-tsan-cluster test-python test-python-functional test-python-timed \
        test-simulation test-seeds test-mutants test-models test-fuzz record-schedule bench-peers

build: build-packages
	cmake --preset release
	cmake --build --preset release --target kestrel

demo: build
	scripts/demo.sh build/release/bin/kestrel

package: build
	scripts/package.sh build/release/bin/kestrel dist

test check:
	@scripts/summarize-stages.sh $(MAKE) $@-stages

# The stages of the first line do not depend on real time, and share the job pool. The others do,
# so each line has the machine to itself.
test-stages:
	@$(MAKE) --jobs $(TEST_BUILDS) lint test-simulation test-models
	@$(MAKE) $(ALREADY_BUILT) --jobs=1 test-all-units test-fuzz
	@$(MAKE) $(ALREADY_BUILT) --jobs=$(TIMED_WORKER_COUNT) test-asan-cluster test-tsan-cluster
	@$(MAKE) $(ALREADY_BUILT) test-python

check-stages: LIBRARIES = $(call select_checks,libraries)
check-stages:
	@git merge-base $(BASE) HEAD >/dev/null
	@$(MAKE) --jobs lint build-all TIDY_SOURCES='$(wildcard $(LIBRARIES:=/*.cc))' \
	    RELEASE_TARGETS='kestrel $(LIBRARIES:=/all)' UNITY_JOB_COUNT=$(CORE_COUNT)
	@$(call combine_unit_tests,$(addprefix release/,$(LIBRARIES)))
	@$(if $(LIBRARIES),scripts/run-stage.sh check-units ctest --preset units --no-tests=ignore)
	@scripts/run-stage.sh check-python $(PYTEST) -n auto $(call select_checks,python-tests)

format: test-tools
	@clang-format -i $(CXX_FILES)
	ruff format .

lint: lint-style lint-types lint-tidy

lint-style: test-tools
	$(STAGE) sh -ec 'clang-format --dry-run --Werror $(CXX_FILES); \
	    python scripts/check_layers.py src; ruff format --check .; ruff check .; \
	    python tests/simulation/check_mutants.py --dry-run'

lint-types: test-tools
	$(STAGE) mypy

lint-tidy: test-packages
	$(STAGE) sh -ec 'cmake --preset lint >/dev/null; cmake --build --preset lint -- --quiet; \
	    /usr/bin/python3 scripts/run_clang_tidy.py --jobs=$(UNITY_JOB_COUNT) $(TIDY_SOURCES)'

test-unit: build-all
	$(STAGE) ctest --preset release

# One CTest run over three builds, which starts the longest tests first.
test-all-units: build-all build-asan build-tsan
	@$(call combine_unit_tests,tsan asan release)
	$(STAGE) $(WITHOUT_ASLR) ctest --preset units

test-sanitizers: test-asan test-tsan

test-asan test-tsan: test-%: test-%-cluster
	$(STAGE) $(WITHOUT_ASLR) ctest --preset $*

test-asan-cluster test-tsan-cluster: test-%-cluster: build-% test-tools
	$(STAGE) env KESTREL_BINARY=build/$*/bin/kestrel $(WITHOUT_ASLR) \
	    pytest tests/integration/test_main_job.py

test-python: build test-tools
	@$(MAKE) $(ALREADY_BUILT) --jobs=1 test-python-functional test-python-timed

test-python-functional: build test-tools
	$(STAGE) $(PYTEST) -n $(FUNCTIONAL_WORKER_COUNT) -m 'not timed'

test-python-timed: build test-tools
	$(STAGE) $(PYTEST) -n $(TIMED_WORKER_COUNT) -m timed

test-simulation: test-seeds test-mutants

test-seeds: build-all
	$(STAGE) sh -ec 'for simulation in log membership replacement deletion catalog erasure cluster; do \
	    build/release/bin/simulate $$simulation --seeds $(SEED_COUNT); done; \
	    build/release/bin/simulate site --seeds $$(($(SEED_COUNT) / 4))'

test-mutants: build-all
	$(STAGE) /usr/bin/python3 tests/simulation/check_mutants.py

test-models: test-packages
	$(STAGE) /usr/bin/python3 spec/check_models.py

test-fuzz: build-fuzz
	$(STAGE) tests/fuzz/run.sh $(FUZZ_SECONDS)

# Saves the last `make test`'s longest tests, which start first, and what detected each mutant.
record-schedule:
	awk 'NF == 3 && $$3 >= 5 { printf "%s 1 %d\n", $$1, $$3 }' \
	    build/units/Testing/Temporary/CTestCostData.txt | sort >tests/durations/ctest.txt
	sed -nE 's/^([0-9]+)\.[0-9]+s call +(.+)/\2 \1/p' build/stages/test-python-*.log | \
	    sort >tests/durations/pytest.txt
	cp build/release/detections.json tests/simulation

# Example: make bench-peers PEER_OPTIONS="--rows 16000000". The authors' wheel of Glass needs
# Python 3.10; without that interpreter the results list glassppy under peers_not_run.
bench-peers: build test-tools
	cmake --build --preset release --target export_dataset hot_benchmark cold_benchmark
	/usr/bin/python3 -m venv build/peers-venv
	build/peers-venv/bin/pip install --quiet --requirement bench/peers/requirements.txt
	-$(PYTHON_3_10) -m venv build/glassppy-venv && \
	    build/glassppy-venv/bin/pip install --quiet glassppy==1.0.5 'numpy<2'
	/usr/bin/python3 -m venv build/diskann-venv
	build/diskann-venv/bin/pip install --quiet diskannpy==0.7.0
	PYTHONPATH=bench build/peers-venv/bin/python -m peers $(PEER_OPTIONS)

build-all: test-packages
	$(STAGE) sh -ec 'cmake --preset release >/dev/null; \
	    $(WITH_JOB_POOL) cmake --build --preset release --target $(RELEASE_TARGETS) -- --quiet'

build-asan build-tsan: TARGETS := kestrel unit_tests
build-fuzz: TARGETS := fuzz
build-asan build-tsan build-fuzz: build-%: test-packages
	$(STAGE) sh -ec 'cmake --preset $* >/dev/null; $(WITH_JOB_POOL) \
	    cmake --build --preset $* --parallel $(UNITY_JOB_COUNT) --target $(TARGETS) -- --quiet'

build-packages:
	scripts/install-packages.sh scripts/build-packages.txt

test-packages: build-packages
	$(STAGE) scripts/install-packages.sh scripts/test-packages.txt

test-tools: test-packages
	$(STAGE) sh -ec 'test -x $(VENV)/bin/pip || /usr/bin/python3 -m venv $(VENV); \
	    $(VENV)/bin/pip install --quiet --requirement requirements-dev.txt; \
	    scripts/install-minio.sh $(MINIO); scripts/install-promtool.sh $(VENV)/bin'
