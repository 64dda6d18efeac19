from tests.client.fakes import fakes

__all__ = ["fakes"]
