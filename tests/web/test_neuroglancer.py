"""Neuroglancer itself, served from another origin on loopback, opens a link."""

import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from importlib.metadata import distribution

import pytest

from tests.system.scans import random_scan
from tests.viewing.reading import link
from tests.waiting import eventually

VALUE_AT = "(at) => viewer.layerManager.managedLayers[0]?.layer?.renderLayers[0]?.getValueAt(Float32Array.from(at))"


@pytest.fixture
def neuroglancer(tmp_path):
    """Only its package's static files are used, and none of its Python. They expect a path like this one."""
    (tmp_path / "v").mkdir()
    (tmp_path / "v/1").symlink_to(distribution("neuroglancer").locate_file("neuroglancer/static/client"))
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}/v/1/"
        server.shutdown()


def test_neuroglancer_shows_a_links_voxels(browser, farm, neuroglancer):
    farm.run(scan := random_scan(rows=60, columns=100, pixel_size_um=1.5))
    layer = {"type": "image", "name": "scan", "source": link(farm, scan.name)}
    state = {"layers": [layer], "layout": "xy", "position": [50.1, 60.1, 40.1]}
    with browser.new_context(viewport={"width": 400, "height": 300}) as context:
        context.add_init_script("EventSource = class extends EventTarget {}")  # It would hear a Python program there.
        (page := context.new_page()).goto(neuroglancer)

        def shows_the_voxel():
            page.evaluate(
                "(state) => viewer.layerManager.managedLayers.length || viewer.state.restoreState(state)", state
            )
            return page.evaluate(VALUE_AT, state["position"]) == scan.reference[50, 60, 40]

        page.wait_for_function("window.viewer")
        eventually(shows_the_voxel)
