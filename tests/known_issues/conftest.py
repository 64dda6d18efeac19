from tests.system.conftest import farm, start_farm  # noqa: F401
