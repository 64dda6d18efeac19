# A test of the cluster page read a chart once, after waiting for a rounded figure

A model that ran the whole suite on a fresh clone of 0.7.0 found it. It is a bug of the test, and not of the page.

**How it showed.** `tests/web/test_cluster.py::test_operators_see_work_leases_traffic_and_failures` failed in two full
runs of two, with a chart 0.496 and 0.498 high against a limit of 0.5. Alone it passed three times of three.

**Cause.** The test waited until a worker's legend said "compute 50%" or more, and then read the chart's height once.
The legend is rounded to a whole per cent, and the chart to a thousandth. So a share from 0.495 up to 0.5 ended the wait
and failed the check. Why full runs land there more often was not measured. A worker that gets half a core would.

To confirm it, the page's script was altered on its way to the browser, to hold the first busy samples at 0.496 for
2.5 s. The old test then failed with 0.496, and the new one passed.

**Fix.** The test waits for the height itself, for as long as it waits for any text. The limit is still 0.5.

**Elsewhere.** The other checks in `tests/web` that read the page once were read for the same mistake. The check that a
partial slice has contrast followed a wait that any number of projections could end, and now waits for the contrast.
It had not been seen to fail.

It costs nothing.
