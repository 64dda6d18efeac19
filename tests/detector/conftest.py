from tests.client.fakes import fakes
from tests.system.conftest import start_farm

__all__ = ["fakes", "start_farm"]
