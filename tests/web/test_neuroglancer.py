"""Neuroglancer itself, served from another origin on loopback, opens a link."""

import subprocess
import sys
from subprocess import PIPE

import pytest

from tests.system.scans import random_scan
from tests.viewing.reading import link
from tests.waiting import eventually

VALUE_AT = "(at) => viewer.layerManager.managedLayers[0]?.layer?.renderLayers[0]?.getValueAt(Float32Array.from(at))"


@pytest.fixture
def neuroglancer():
    """The address of a page of it, from its own server."""
    serve = "import neuroglancer, sys; print(viewer := neuroglancer.Viewer(), flush=True); sys.stdin.read()"
    with subprocess.Popen([sys.executable, "-c", serve], stdin=PIPE, stdout=PIPE, text=True) as server:
        yield server.stdout.readline().strip()
        server.kill()


def test_neuroglancer_shows_a_links_voxels(browser, farm, neuroglancer):
    farm.run(scan := random_scan(rows=60, columns=100, pixel_size_um=1.5))
    layer = {"type": "image", "name": "scan", "source": link(farm, scan.name)}
    state = {"layers": [layer], "layout": "xy", "position": [50.1, 60.1, 40.1], "crossSectionScale": 0.5}
    with browser.new_context(viewport={"width": 400, "height": 300}) as context:
        (page := context.new_page()).goto(neuroglancer)

        def shows_the_voxel():
            page.evaluate(
                "(state) => viewer.layerManager.managedLayers.length || viewer.state.restoreState(state)", state
            )
            return page.evaluate(VALUE_AT, state["position"]) == scan.reference[50, 60, 40]

        page.wait_for_function("window.viewer")
        eventually(shows_the_voxel)
