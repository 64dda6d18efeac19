from slicefarm.blobs.protocol import Priority
from slicefarm.model.scan import ScanSettings
from slicefarm.store.receiving.urgency import Timetable


def test_a_punctual_frame_is_not_ahead_because_the_first_that_a_store_saw_was_resent():
    pace = Timetable(ScanSettings(rows=1, columns=2, angles_deg=(0.0,), darks=0, flats=1, fps=100))
    assert pace.priority("projections", 200, now_s=50, age_s=10) is Priority.LIVE
    assert pace.priority("projections", 1100, now_s=51, age_s=11) is Priority.LIVE
    assert pace.priority("projections", 1300, now_s=51, age_s=11) is Priority.BULK
