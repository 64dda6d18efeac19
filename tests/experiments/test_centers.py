from experiments.centers.compare import METHODS, errors


def test_every_method_finds_the_centre_of_an_easy_scan():
    found = errors("64 columns", seed=1)[:, 0]
    assert len(found) == len(METHODS) + 1
    assert found.max() < 0.5
