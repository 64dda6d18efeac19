"""What a sweep says to type gives the settings of the picture that was picked."""

import shlex

from slicefarm.cli.flags import flags_for
from slicefarm.model.processing import Processing, with_number
from slicefarm.model.steps import Step


def test_the_advice_for_a_steps_number_keeps_every_step_and_value():
    values = {"width": 2, "edge": 'it\'s "wrap"', "a b": [1.5, True, {"deep": 1e-9}]}
    settings = Processing(steps=(Step("first"), Step("my.smooth", values), Step("last", {"width": 1})))
    words = shlex.split(flags_for(settings, "steps.my.smooth.width").replace("NUMBER", "4"))
    assert words[::2] == ["--step"] * 3
    assert {"steps": tuple(map(Step.of, words[1::2]))} == with_number(settings, "steps.my.smooth.width", 4)
