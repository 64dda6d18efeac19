// A helix's volume is made of the heights that stay in view for half a turn. So without some of its projections, it has
// fewer rows, which count from 0 again. The rule is that of model/helix.py.

const HAIR = 1e-6;

/** The row of the first projection that slice 0 is, and the number of slices. Rows are binned. */
function volumeOf(rise, angles, rows) {
  const turned = angles.at(-1) - angles[0];
  const end = (Math.abs(turned) * angles.length) / Math.max(1, angles.length - 1);
  const half = Math.min(180, end);
  const speed = (rise / 360) * (turned < 0 ? -1 : 1);
  const ends = [-speed * (end - half), -speed * half];
  const [top, bottom] = speed > 0 ? ends : ends.toReversed();
  const first = Math.ceil(top - HAIR);
  return { first, slices: Math.max(1, Math.floor(rows - 1 + bottom + HAIR) + 1 - first) };
}

/** The first of a helix's rows that is left without the `missing` projections, and the one after the last. */
export function rowsLeft({ helical_rows_per_turn, angles_deg, rows, bin }, missing) {
  const [rise, lacking] = [helical_rows_per_turn / bin, new Set(missing)];
  const angles = angles_deg.filter((_, index) => !lacking.has(index));
  const [whole, part] = [angles_deg, angles].map((some) => volumeOf(rise, some, Math.floor(rows / bin)));
  const first = Math.round(part.first - whole.first - (rise * (angles[0] - angles_deg[0])) / 360);
  return [first * bin, (first + part.slices) * bin];
}
