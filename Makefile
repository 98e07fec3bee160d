VENV := $(CURDIR)/build/venv
MINIO := $(CURDIR)/build/minio
CXX_FILES = $(shell find src tests bench experiments -name '*.cc' -o -name '*.h')
CORE_COUNT := $(shell nproc)
SEED_COUNT ?= 1000
FUZZ_SECONDS ?= 10
PYTHON_3_10 ?= python3.10
# A mount namespace that another process creates would keep the fault tests' volumes attached.
WITH_PRIVATE_MOUNTS := $(if $(filter 0,$(shell id -u)),unshare --mount)

export PATH := $(VENV)/bin:$(MINIO)/bin:$(PATH):/usr/sbin:/sbin
export CMAKE_BUILD_PARALLEL_LEVEL ?= $(CORE_COUNT)
export CTEST_PARALLEL_LEVEL ?= $(CORE_COUNT)

.PHONY: build demo package test lint format test-unit test-sanitizers test-python \
        test-asan test-tsan test-simulation test-models test-fuzz \
        bench-peers build-all build-packages test-tools

build: build-packages
	cmake --preset release
	cmake --build --preset release --target kestrel

demo: build
	scripts/demo.sh build/release/bin/kestrel

package: build
	scripts/package.sh build/release/bin/kestrel dist

# Only the stages that do not depend on real time run concurrently.
test: build-all
	$(MAKE) --jobs=3 lint test-simulation test-models
	$(MAKE) --jobs=1 test-unit test-sanitizers test-fuzz test-python

lint: build-all
	@clang-format --dry-run --Werror $(CXX_FILES)
	python scripts/check_layers.py src
	ruff format --check .
	ruff check .
	mypy
	@printf '%s\n' $(filter %.cc,$(CXX_FILES)) | xargs -n 1 -P $(CORE_COUNT) \
	    env GLIBC_TUNABLES=glibc.malloc.hugetlb=1 \
	    clang-tidy -p build/release --quiet --extra-arg=-fno-caret-diagnostics

format: test-tools
	@clang-format -i $(CXX_FILES)
	ruff format .

test-unit: build-all
	ctest --preset release

test-sanitizers: test-asan test-tsan

# The sanitizer runtimes of GCC 12 cannot map their shadow memory under high-entropy ASLR.
test-tsan: export TSAN_OPTIONS := suppressions=$(CURDIR)/cmake/tsan-suppressions.txt
test-asan test-tsan: test-%: test-tools
	cmake --preset $*
	cmake --build --preset $* --target kestrel unit_tests
	setarch -R ctest --preset $*
	KESTREL_BINARY=build/$*/bin/kestrel setarch -R pytest tests/integration/test_main_job.py

test-python: build test-tools
	$(WITH_PRIVATE_MOUNTS) pytest -n auto

test-simulation: build-all
	build/release/bin/simulate log --seeds $(SEED_COUNT)
	build/release/bin/simulate membership --seeds $(SEED_COUNT)
	build/release/bin/simulate cluster --seeds $(SEED_COUNT)
	python tests/simulation/check_mutants.py

test-models: test-tools
	python spec/check_models.py

test-fuzz: test-tools
	cmake --preset fuzz
	cmake --build --preset fuzz --target fuzz
	tests/fuzz/run.sh $(FUZZ_SECONDS)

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

build-all: build test-tools
	cmake --build --preset release

build-packages:
	scripts/install-packages.sh scripts/build-packages.txt

test-tools: build-packages
	scripts/install-packages.sh scripts/test-packages.txt
	test -x $(VENV)/bin/pip || /usr/bin/python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --requirement requirements-dev.txt
	scripts/install-minio.sh $(MINIO)
	scripts/install-promtool.sh $(VENV)/bin
