from checker import campaign
from checker.history import History
from tests.checker.histories import fault


def test_a_failed_run_is_kept_and_printed_with_its_faults_although_its_seed_passes_later(tmp_path, monkeypatch, capsys):
    verdicts = [{}, {"two_copies": ["a frame has one"]}]

    def run_seed(seed, kinds, out, etcd, cache):
        (out / "store-0.log").write_text(str(len(verdicts)))
        return History([fault("kill", 1, 2)]), verdicts.pop()

    monkeypatch.setattr(campaign, "run_seed", run_seed)
    for _ in range(2):
        campaign.run_campaign(range(7, 8), ["kill"], tmp_path, 1, None)
    assert [log.read_text() for log in tmp_path.glob("seed-7-*/store-0.log")] == ["2"]
    assert "a frame has one\n  faults\n    1.00 to 2.00: kill a" in capsys.readouterr().out
