"""E19, E7: clipping is counted in a warning, also where pixels "pile up at 255, 511, 1023 and so on in the projections
alone", and "a bin that holds a clipped or masked pixel counts as clipped".

Trigger: a 12-bit camera that clips at 4095, and `--bin`, which is the advised quick trial. Unbinned, both scans here
get
"The open beam saturates ... Shorten the exposure." Binned, the slices are still wrong, but nothing is said.
Right: the warning stays.
`--control` leaves out `--bin`.
"""

import numpy as np
from phantoms import CONTROL, counts, dxchange, error, reconstruct, rock, scratch, transmission, truth, verdict

parts, angles, silent = rock(55, at=3 + 2j), np.arange(360) * 0.5, []
shadow = np.repeat(transmission(parts, angles, 1, 160, 81.3), 8, 1)
uneven = 4300 * np.exp(-(((np.arange(160) - 80) / 250) ** 2)) * np.random.default_rng(0).uniform(0.9, 1.1, (8, 160))
scans = {
    "only the projections clip": (4600, 3000 + 0 * uneven, 2),
    "over half of the flats' pixels clip": (uneven, uneven, 4),
}
for name, (beam, flat, size) in scans.items():
    size = 1 if CONTROL else size
    lights = beam * shadow, np.stack([flat] * 10), 0 * shadow[:5]
    with scratch():
        got = reconstruct(dxchange(*(np.minimum(counts(light), 4095) for light in lights), angles), "--bin", size)
    wrong = error(got.slices[0], truth(parts, 160 // size, 0, size))
    print(
        f"{name}, bin {size}: error {wrong:.2f} (0.02 or less without clipping), saying {[line[:60] for line in got.complaints]}"
    )
    silent += [name] * ("saturat" not in got.said)
verdict(bool(silent), f"no warning of saturation when {' or '.join(silent)}", "saturation is named")
