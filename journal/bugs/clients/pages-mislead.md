# The page showed a wrong picture, row or state

Found in Chromium by two models that had not written the code. There were no scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A half acquisition's partial slice was cropped, with a wrong scale | The page took the detector's width for the side | A preview says its side in `Slicefarm-Columns`. One of another side is dropped once the centre is found |
| The row and contrast were lost when its centre was found | The view was rebuilt from the first address | The new view takes both from the old |
| A scan with lost data was a green "complete" with full bars | Only a note used `lost` | The state and the counts use it |
| An answer that stopped half-way froze the list for 2 minutes | Bodies had one long time limit | An answer may not stand still for 4 s, or a picture for 8 s. The banner comes after 5 s, however many coordinators are left to ask |
| A refusal did not say whether to wait, and "lack of disk" meant speed | The list dropped those fields | It has them, and the words are "disk speed" |
| The next to sign in got "no older scans" | The place stayed in the tab's history | Signing out clears it |
| A binned re-run's card named other rows than its slices cover | It showed the request | It shows whole bins |
| A cancelled scan kept its partial slice | Any picture of the same row was kept | Only a stalled scan keeps it |
| A re-run was offered without frames | The form did not look | It is disabled, and says why |
| A list that never loaded was given an age | Any answer counted | Only the view's own do |
| With a turn and a pick filled in, one was dropped in silence | Only the changed one is sent, and it replaces the other | Typing in one empties the other |
| A store that could not write was shown as healthy | Its status lacked its trouble | It is shown as failing |

Typing in one end of the grey range also rewrote the other as the focus moved. Now only the field that is left is rewritten.

**Cost.** Just after a half acquisition's centre is found, a preview may have to be made anew.

**Tests.** `tests/web/test_truth.py`.
