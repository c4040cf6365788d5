PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin

# Without cached bytecode, every process that a test starts takes 0.2 to 0.4 s longer.
unexport PYTHONDONTWRITEBYTECODE

# Tests that keep real time run side by side, each with cores and a network of its own (tests/lanes.py).
LANES ?= -n auto --lanes 3 --dist worksteal
TIMED ?= not untimed and not processes and not job and not script

# The tests use one release of PyTorch. `make test-torch TORCH=2.16.0` tries another, by default
# the oldest that is supported. That is also the one which torchtitan 0.2.2 was made for.
TORCH ?= 2.11.0
TORCH_VENV := $(VENV)/torch-$(TORCH)
TORCH_EXTRAS := $(if $(filter 2.11.%,$(TORCH)),torchtitan==0.2.2 "tokenizers<1")
TORCH_TESTS ?= tests/pytorch tests/run tests/titan

# Megatron-LM's loop is in megatron-core from 0.17 on. Those releases ask for Python 3.12, of which
# the tests supply the one name that they use. The older release in the venv is tested too.
MEGATRON_PACKAGE := $(VENV)/megatron-lm

# Kubernetes' programs come from conda-forge and Debian. Tests that need them skip without them.
KUBE := $(abspath $(VENV))/kube
export PATH := $(PATH):$(KUBE)/server/bin:$(KUBE)/helm/bin
KUBELETS := PATH="$(KUBE)/node/bin:$(KUBE)/node/usr/bin:$(KUBE)/node/usr/lib/cni:$$PATH" \
	$(BIN)/python -m tests.kube.cluster 6

.PHONY: demo install-tests test test-untimed test-processes test-bugs test-megatron-lm test-torch test-gpu test-slurm test-kubernetes kube-shell kube-tools helm lint

demo: $(VENV)/.installed
	$(BIN)/firstfault demo

install-tests: $(VENV)/.installed-test $(TORCH_VENV)/.installed

# The cores, the simulator in virtual time, and all else that starts no cluster.
# With `make -j`, the targets in BESIDE run beside the untimed tests, and end before the others begin.
test: test-untimed $(BESIDE)
	sync
	$(BIN)/pytest -q $(LANES) -m "$(TIMED)"

test-untimed: $(VENV)/.installed-test
	$(BIN)/pytest -q -n auto --dist worksteal -m untimed

# Real clusters and PyTorch jobs under faults. Those that cut networks are skipped without root.
test-processes: $(VENV)/.installed-test
	$(BIN)/pytest -q $(LANES) -m "processes or job or in_ci"

# Every script that has shown a bug on real processes. Most fixed bugs have a quicker test above.
test-bugs: $(VENV)/.installed-test
	$(BIN)/pytest -q $(LANES) tests/bugs

test-torch: $(TORCH_VENV)/.installed
	$(TORCH_VENV)/bin/pytest -q $(LANES) -m "not processes" $(TORCH_TESTS)

# Runs the pretrain_gpt.py of a checkout: `make test-megatron-lm MEGATRON_LM=/path/to/Megatron-LM`.
test-megatron-lm: $(VENV)/.installed-test
	$(BIN)/pip install -q --no-deps --target $(VENV)/megatron-lm-needs pybind11 six triton
	export PYTHONPATH=$(abspath $(VENV)/megatron-lm-needs) PATH=$(abspath $(BIN)):$$PATH \
	  && $(MAKE) -C $(MEGATRON_LM)/megatron/core/datasets \
	  && MEGATRON_LM=$(abspath $(MEGATRON_LM)) pytest -q tests/integrations/test_megatron_lm.py

test-gpu: $(VENV)/.installed-test
	$(BIN)/pytest -q -n 4 tests/gpu

# It needs root, and Debian's slurm-wlm.
test-slurm: $(VENV)/.installed-test
	FIRSTFAULT_TEST_SLURM=1 $(BIN)/pytest -q tests/slurm

# The Helm chart under real kubelets, in namespaces of their own. It needs root, and etcd.
test-kubernetes: $(VENV)/.installed-test $(KUBE)/server/.installed $(KUBE)/node/.installed
	$(KUBELETS) $(BIN)/pytest -v -x tests/kube/test_kubelets.py

kube-shell: $(VENV)/.installed-test $(KUBE)/server/.installed $(KUBE)/node/.installed
	$(KUBELETS) bash

# With these, `test` and `test-processes` also try the chart, on a real API server.
kube-tools: $(KUBE)/server/.installed

# With this alone, `test` checks what the chart renders.
helm: $(KUBE)/helm/.installed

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
	$(BIN)/pip install -q -e ".[test,lint,torch,transformers,lightning,megatron,etcd,kubernetes]" torch==2.13.0
	$(BIN)/pip install -q --upgrade --no-deps --target $(MEGATRON_PACKAGE) --only-binary :all: \
	  --python-version 3.12 --ignore-requires-python megatron-core==0.19.2
	touch $@

$(TORCH_VENV)/.installed: pyproject.toml
	$(PYTHON) -m venv $(TORCH_VENV)
	$(TORCH_VENV)/bin/pip install -q -e ".[test,torch]" torch==$(TORCH) $(TORCH_EXTRAS)
	touch $@

$(KUBE)/helm/.installed:
	micromamba create -qy -p $(@D) -c conda-forge kubernetes-helm=4
	touch $@

$(KUBE)/server/.installed: $(KUBE)/helm/.installed
	micromamba create -qy -p $(@D) -c conda-forge kubernetes-server=1.34 kubernetes-client=1.34
	touch $@

$(KUBE)/node/.installed:
	micromamba create -qy -p $(@D) -c conda-forge kubernetes-node=1.34 coredns
	cd $(@D) && apt-get download containerd runc containernetworking-plugins busybox-static \
		&& for package in *.deb; do dpkg -x $$package .; done
	touch $@
