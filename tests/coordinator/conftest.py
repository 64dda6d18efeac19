import pytest


@pytest.fixture
def disks_without_pages(monkeypatch):
    """Those of a `World` hold a thousand tiny frames, end to end."""
    for module in "scan_records", "series.series":
        monkeypatch.setattr(f"slicefarm.coordinator.core.{module}.room_for", lambda size_bytes: size_bytes)
