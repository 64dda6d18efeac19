PYTHON ?= python3
BIN := .venv/bin
RUNNABLE := .venv/runnable
INSTALLED := .venv/installed
# Installing also compiles the kernel, in place.
BUILT_FROM := pyproject.toml setup.py $(shell find src -name '*.[ch]')
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --editable
# Each test process runs clusters of several processes, so more than these only get in each other's way.
JOBS ?= $(shell n=$$(nproc); echo $$((n >= 24 ? 12 : n > 8 ? 8 : n)))
# These hold a cluster of 15 processes to promises in seconds, so on a small machine nothing else runs beside them.
TIMED := tests/checker/test_fault_runs.py
TIMED_JOBS ?= $(shell n=$$(nproc); echo $$((n >= 16 ? 3 : 1)))
# The scripts of open bugs that depend on timing mostly wait. They get about four cores each.
BUG_JOBS ?= $(shell n=$$(nproc); echo $$((n >= 32 ? 8 : n >= 8 ? n / 4 : 1)))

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

# pytest exits with 5 if it finds no test, as when no timed bug is open.
test: tools compiled
	status=0; \
	$(BIN)/pytest -n $(TIMED_JOBS) $(TIMED) || status=1; \
	$(BIN)/pytest -n $(BUG_JOBS) --dist worksteal -m timed tests/known_issues || [ $$? = 5 ] || status=1; \
	$(BIN)/pytest -n $(JOBS) --dist worksteal -m 'not timed' --ignore $(TIMED) && exit $$status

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
