PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin

# A small real job keeps about four cores busy while its ranks import torch.
# nproc would answer with OMP_NUM_THREADS.
JOBS ?= $(shell echo $$(( ($$(env -u OMP_NUM_THREADS nproc) + 3) / 4 )))

# `make test` uses one release of PyTorch. `make test-torch TORCH=2.16.0` tries another, by default
# the oldest that is supported. That is also the one which torchtitan 0.2.2 was made for.
TORCH ?= 2.11.0
TORCH_VENV := $(VENV)/torch-$(TORCH)
TORCH_EXTRAS := $(if $(filter 2.11.%,$(TORCH)),torchtitan==0.2.2 "tokenizers<1")
TORCH_TESTS ?= tests/pytorch tests/run tests/titan

.PHONY: demo test test-bugs test-torch test-slurm lint

demo: $(VENV)/.installed
	$(BIN)/firstfault demo

# Clusters of real processes keep real time, so they run one at a time, after the rest.
# Jobs whose outcome does not depend on timing run side by side.
test: $(VENV)/.installed-test
	$(BIN)/pytest -q -n auto --maxprocesses 16 -m "not processes and not job and not script"
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal -m "job and not processes"
	$(BIN)/pytest -q -m processes
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal -m in_ci

# Every script that has shown a bug on real processes. Most fixed bugs have a quicker test above.
test-bugs: $(VENV)/.installed-test
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal tests/bugs

test-torch: $(TORCH_VENV)/.installed
	$(TORCH_VENV)/bin/pytest -q -n $(JOBS) --dist worksteal -m "not processes" $(TORCH_TESTS)

# It needs root, and Debian's slurm-wlm.
test-slurm: $(VENV)/.installed-test
	FIRSTFAULT_TEST_SLURM=1 $(BIN)/pytest -q tests/slurm

lint: $(VENV)/.installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q -e .
	touch $@

$(VENV)/.installed-test: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q -e ".[test,lint,torch,etcd]" torch==2.13.0
	touch $@

$(TORCH_VENV)/.installed: pyproject.toml
	$(PYTHON) -m venv $(TORCH_VENV)
	$(TORCH_VENV)/bin/pip install -q -e ".[test,torch]" torch==$(TORCH) $(TORCH_EXTRAS)
	touch $@
