from tests.system.conftest import farm, start_farm  # noqa: F401
from tests.web.conftest import browser, rig, visitor  # noqa: F401
