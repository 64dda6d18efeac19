from tests.client.fakes import fakes
from tests.system.conftest import farm, start_farm

__all__ = ["fakes", "farm", "start_farm"]
