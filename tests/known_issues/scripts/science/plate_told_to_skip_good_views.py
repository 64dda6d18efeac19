"""E34: advice must not make a good scan worse.

Trigger: a plate that is wider than the view, and passes 2% of the beam when seen edge on.
Right: an error of about 0.14, and no advice to skip those views.
`--control` makes the plate narrower than the view.
"""

import contextlib
import tempfile

from phantoms import CONTROL, verdict
from scenes import HALF_TURN, Scene, _expose

grains = [(x, y, 3.0, 3.0, 0.004) for x, y in ((-40, 2), (-12, -4), (25, 3), (52, -2))]
scene = Scene([(0, 0, 70 if CONTROL else 500, 10, 0.004), *grains], 70, HALF_TURN - 20)
with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    result = scene.run(_expose(scene.transmission()))
    print(f"error {scene.error(result):.2f}, saying {result.said!r}")
verdict(bool(result.says("skip-projections")), "good views are to be skipped", "no view is called blocked")
