PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin

# A small real job keeps about four cores busy while its ranks import torch.
# nproc would answer with OMP_NUM_THREADS.
JOBS ?= $(shell echo $$(( ($$(env -u OMP_NUM_THREADS nproc) + 3) / 4 )))

.PHONY: demo test test-slurm lint

demo: $(VENV)/.installed
	$(BIN)/firstfault demo

# Clusters of real processes keep real time, so they run one at a time, after the rest.
# Jobs whose outcome does not depend on timing run side by side.
test: $(VENV)/.installed-test
	$(BIN)/pytest -q -n auto --maxprocesses 16 -m "not processes and not job"
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal -m "job and not processes"
	$(BIN)/pytest -q -m processes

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
	$(BIN)/pip install -q -e ".[test,lint,torch,etcd]"
	touch $@
