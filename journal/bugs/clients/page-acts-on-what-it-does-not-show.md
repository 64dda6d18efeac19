# The page acted on another volume, row or value than it showed

Found by a model using the page in Chromium. The tests are in `tests/web/test_as_shown.py`.

| How it showed | Why | The fix |
|---|---|---|
| A link was of a newer volume than the one typed | The box froze while it had the focus, and typing the same number is no `change` | It follows until a key is typed, and hears `input` |
| "Reconstruct row 10" of a cancelled helix gave row 40 | Without its last projections, a helix has a shorter volume | The page counts rows as the re-run will, says so, and refuses a row that it lacks. A request's numbers keep their meaning |
| A helix's row that had not been in view was drawn as air | An empty sum was previewed | The worker makes no preview of it |
| Re-running a sweep of C2 copied the sweep | A number within a setting was not passed on | The whole setting is sent |
| Volume 0's frame stood in for volume 1 | Its panel was hidden only by a picture | It goes with its volume |
| A helix's rows were called the detector's. An incomplete re-run's form lacked some shifts | | They are named, and fetched from the original |
| `1,0.1` was refused, a ring method turned rings on unseen, two things were covered or cut off, and cancelling lost the focus | | Each is mended |
