import io

import numpy as np
import pytest

from checker.workload.client import _image
from checker.workload.scans import digest

IMAGE = np.arange(9, dtype=np.float32).reshape(3, 3)


def saved(image):
    np.save(file := io.BytesIO(), image)
    return file.getvalue()


def test_an_image_is_read_without_the_parser_that_two_threads_can_break(monkeypatch):
    with monkeypatch.context() as patch:
        patch.delattr("ast.literal_eval")
        assert _image(saved(IMAGE)) == {"pixels": digest(IMAGE.tobytes()), "file": digest(saved(IMAGE))}


@pytest.mark.parametrize("content", [saved(IMAGE[:2]), saved(IMAGE.astype(np.int32)), saved(IMAGE)[:-1], b""])
def test_anything_but_a_whole_square_of_float32_is_malformed(content):
    with pytest.raises(ValueError, match="image"):
        _image(content)
