# `preview` replaced an exported volume, whose metadata then vouched for it

Found by a model testing the commands from outside. Its script was `preview_overwrites_a_result`.

**How it showed.** `preview SCAN v.npy` replaced the only copy of a deleted scan's volume, with exit 0. `v.npy.json` then called the partial preview final.

**Cause.** The command wrote without looking. So did `demo --picture`, and `certificates --out` spared only the configuration. `export`, `reconstruct`, `sweep`, `simulate` and `token` look first, and `roles` writes its own fixed names.

**Fix.** `require_replaceable` lets a command replace only an empty file, or one that starts as its own do. A certificate also spares a file with a key in it. A preview removes a record that has outlived its volume.
Refusing every existing file would have broken loops that refresh one preview. Looking only for a record would have missed a volume without one. So a preview's header is padded to a length of its own, which NumPy's format allows. Bytes after the values or a comment in the header could trouble other readers.

**Cost.** A preview has 320 bytes more. One that 0.7.0 wrote must be removed before its name is used again. `demo` still replaces any PNG that it is told to, and `certificates` any certificate.

**Tests.** `test_a_preview_replaces_only_a_preview_and_no_record_vouches_for_it` in `tests/system/test_previews.py`, `test_a_certificate_replaces_no_key` in `tests/access/test_roles.py`, and the last of `tests/sources/test_output.py`.
