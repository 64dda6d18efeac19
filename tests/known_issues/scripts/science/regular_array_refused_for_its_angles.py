"""E33, E34: `wrong_angles` and `unmirrored` are for faulty scans. "Of 1,131 good scans ... none was refused."

Trigger: a faultless half turn of a cylinder with a square array of fibres, like a printed scaffold or a monolith, which
stays in view. Some such scans are refused ("the frames fit angles that are 1.95 times as large"), and more are told
that opposite projections "are not mirror images", and get no centre, tilt or move.
Right: slices, and no finding.
`--control` scatters the fibres by 8 pixels.
"""

from phantoms import CONTROL, dxchange, error, fibres, reconstruct, scratch, truth, verdict

refused = alarmed = 0
for seed in (2, 3, 7):
    parts, center, angles, frames = fibres(seed, 0.36, 1, 8 if CONTROL else 0.5)
    with scratch():
        got = reconstruct(dxchange(*frames, angles))
        trusted = got if got.slices is not None else reconstruct("scan.h5", "--trust-angles")
    print(
        f"sample {seed}: the slices have an error of {error(trusted.slices[1], truth(parts, 400, 0)):.3f}, saying {[line[:100] for line in got.complaints]}"
    )
    refused, alarmed = refused + (got.slices is None), alarmed + bool(got.codes)
verdict(
    bool(refused or alarmed), f"of 3 good scans, {refused} refused and {alarmed} with a false finding", "no finding"
)
