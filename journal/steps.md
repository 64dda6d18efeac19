# One seam for corrections

**Problem.** A beamline that needed one correction that we lack had to rewrite its frames, and so lost the streaming and its raw data. A step may be slow, wrong or crash, and a slice must still be a function of its frames and its recipe.

## Where the seam is

| Option | Outcome |
|---|---|
| Inside the sum, where phase retrieval is | Not built. The sum's late corrections for closing flats and rings are linear, and a step is not, so each would have needed a second case |
| In the native loop, as a new pixel type for line integrals | Not built. Rings, noise and the checks of saturation all go by counts and gains |
| In front of an ordinary sum, which gets transmissions | **Chosen.** The sum gained one method. It costs a logarithm and an exponential for each pixel, and clamps line integrals at 13.8 |

The sum behind the seam gets two made-up flats, whose mean is 1 and whose difference is that of two real ones. So it still sees the noise and the slits.
It judges projections by the readings of the raw counts, or a step that scales would make good frames look blocked.

| One core, 3,000 x 2,048, on a busy machine | ms a slice | Error before; after |
|---|---|---|
| No correction | 119 to 137 | |
| Beam hardening | 132 | 0.99; 0.09, which is a sound scan's |
| Sorting | 297 to 315 | 0.227; 0.078. The usual removal leaves 0.226, or 0.169 at strength 3 |

A median of 3 columns leaves 0.043 in that scan, whose stripes are single columns. The default is 5, since a real stripe is seldom so thin. With 9 it is 0.081, and with 21 it is 0.095.

**Closing flats are not late.** Adding the beam's change after the steps would keep the tail short. But a step that doubles its data would then correct only half of that change. So the frames wait for all flats.

## The tail

A 64th of the Kestrel scan, on one worker of two cores behind 15.6 MB/s, by `benchmarks.tail --correct`. Each is one run, on cores that other work shared, so the long ones are too long.

| Tail, s | None | Beam hardening | Shifts | A lens | Sorting |
|---|---|---|---|---|---|
| Plain | 0.65 | 0.97 | 0.87 | 0.93 | Not run |
| Ordinary: rings, closing flats and a search | 1.7 | 6.6 | 18.5 | Not run | 11.9 |

The aim for an ordinary scan was under 1 s more, and 4 s for sorting. **It is missed.** Closing flats put all the computing after the last frame, and with it all the returning, which takes the link 6 s.
With shifts, the rings do so too, and slices are rounded to 1e-4. To try next:

- A lens is linear and the same in all projections, so its closing flats could stay late, exactly.
- Held sinograms are finished for a whole task at once. Going by bundles would let the first slices cross while the others are computed.

## A beamline's steps

- **Processes, not threads.** Only a process can be ended when it hangs, or crash alone. Waits are counted in ticks, so a paused machine blames no step.
- **Steps are part of the engine's fingerprint.** Leasing, admission, the check of results and the recomputing of lost slices already asked which workers run a scan's engine, so none of them changed.
- **The sample has the scan's width and values.** A sample for each name would have been tried once, at a worker's start. But a step may need its values, and its time follows its data's shape. Each scan's trial costs two starts of Python on each worker.
- **An error on the sample refuses nothing.** A step with a mask for one detector may suit only real frames, and a refused live scan is lost. Only what can be seen without calling it is refused.
- **A step's failure is final at once.** Three tries of a hang would take a minute. A kill by SIGKILL is tried again, since memory may have been short.
- **Blocks of 8 rows.** Single rows would need no rounding of a task's band, but cost eight times the calls.
