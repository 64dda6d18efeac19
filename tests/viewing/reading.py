"""Reading as a viewer does, and what it must get."""

import io

import aiohttp
import numpy as np
import requests

from tests.system.farm import scan_path
from tests.waiting import eventually


def means(voxels, deep, wide=None):
    wide = wide or deep
    z, y, x = voxels.shape[0] // deep, voxels.shape[1] // wide, voxels.shape[2] // wide
    blocks = voxels[: z * deep, : y * wide, : x * wide].reshape(z, deep, y, wide, x, wide)
    return blocks.mean((1, 3, 5), np.float64).astype(np.float32)


def region(farm, name, query):
    return np.load(io.BytesIO(farm.get(f"{scan_path(name)}/region?{query}").content))


def link(farm, name, **asked):
    reply = farm.ask("POST", f"{scan_path(name)}/links", json=asked)
    assert reply.status_code == 201, reply.text
    return reply.json()["zarr"]


def answer(url):
    """Without a token. It is the first that is not "try again"."""
    return eventually(lambda: (reply := requests.get(url, timeout=60)).status_code != 503 and [reply])[0]


def patiently(read):
    """Viewers' libraries do not try again by themselves."""

    def attempt():
        try:
            return [read()]
        except aiohttp.ClientResponseError as error:
            if error.status != 503:
                raise

    return eventually(attempt)[0]
