PYTHON ?= python3
BIN := .venv/bin
RUNNABLE := .venv/runnable
INSTALLED := .venv/installed
# Installing also compiles the kernel, in place.
BUILT_FROM := pyproject.toml setup.py $(shell find src -name '*.[ch]')
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --editable

.PHONY: demo tools compiled quick test lint

demo: $(RUNNABLE)
	$(BIN)/slicefarm demo

tools:
	sh .ci/install-tools

# Where PYTHONDONTWRITEBYTECODE is set, every node that a test starts would otherwise compile the package again.
compiled: $(INSTALLED)
	$(BIN)/python -m compileall -q src checker benchmarks

quick: compiled
	$(BIN)/pytest -n auto --maxprocesses 24 --dist worksteal -rfE --quick -m 'not timed'

test: tools compiled
	$(BIN)/python -m tests.stages

lint: $(INSTALLED)
	$(BIN)/ruff check .
	@# ruff cannot ban a method that is called on an instance.
	@! grep -rnE --include='*.py' '\.(exists|is_file|is_dir)\(\)' src || \
	{ echo "These hide errors on Python 3.14. Use the functions in slicefarm.model.paths."; exit 1; }
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or later is needed. Name one: make PYTHON=python3.12")'
	$(PYTHON) -m venv .venv

$(RUNNABLE): $(BUILT_FROM) | $(BIN)/pip
	@echo "Installing slicefarm in .venv. The first time takes a few minutes."
	$(PIP_INSTALL) .
	@touch $@

$(INSTALLED): $(BUILT_FROM) | $(BIN)/pip
	@echo "Installing slicefarm and its development tools in .venv. The first time takes a few minutes."
	$(PIP_INSTALL) '.[dev]'
	@touch $@ $(RUNNABLE)
