"""Stand-ins for detectors that speak the real protocols, on loopback only. The bridges' tests use them too."""

import io
import time
import zlib

import cbor2
import h5py
import hdf5plugin
import imagecodecs
import numcodecs.blosc
import numpy as np
import zmq
from p4p import Value
from p4p.nt import NTEnum, NTNDArray, NTScalar
from p4p.server import Server
from p4p.server.thread import SharedPV

LOCATIONS = {"darks": "/exchange/data_dark", "flats": "/exchange/data_white", "projections": "/exchange/data"}
LOOPBACK_ONLY = {"EPICS_PVA_ADDR_LIST": "127.0.0.1", "EPICS_PVA_AUTO_ADDR_LIST": "NO", "EPICS_PVA_NAME_SERVERS": ""}
MODES = ["Start", "End", "Both", "None"]

_CHOICES = {
    "StartScan": ["Done", "Acquire"],
    "AbortScan": ["No", "Yes"],
    "InterlacedScan": ["No", "Yes"],
    "InterlacedMode": ["Uniform", "Timbir", "Golden", "Van der Corput"],
    "ScanType": ["Single", "Mosaic", "Helical"],
}
_TYPED_ARRAY_TAGS = {"uint8": 64, "uint16": 69, "uint32": 70, "float32": 85}
_SCALAR_TYPES = {"uint8": 5, "uint16": 6, "uint32": 7, "float32": 9}
_MEMBERS = {"uint8": "ubyte", "uint16": "ushort", "uint32": "uint", "float32": "float", "int16": "short"}


def hdf5_chunk(pixels: np.ndarray, codec: str) -> bytes:
    """As HDF5's own `bslz4` or `lz4` filter packs it."""
    options = hdf5plugin.Bitshuffle(cname="lz4") if codec == "bslz4" else hdf5plugin.LZ4()
    with h5py.File(io.BytesIO(), "w") as file:
        dataset = file.create_dataset("frame", data=pixels, chunks=pixels.shape, **options)
        return dataset.id.read_direct_chunk((0, 0))[1]


def stream2_array(pixels: np.ndarray, codec: str = "") -> cbor2.CBORTag:
    data = pixels.tobytes()
    if codec:
        data = cbor2.CBORTag(56500, [codec, pixels.itemsize if codec == "bslz4" else 0, hdf5_chunk(pixels, codec)])
    return cbor2.CBORTag(40, [list(pixels.shape), cbor2.CBORTag(_TYPED_ARRAY_TAGS[pixels.dtype.name], data)])


def stream2_message(kind: str, series_id: int, **fields: object) -> bytes:
    fields = {"type": kind, "series_id": series_id, "series_unique_id": f"SERIES{series_id}"} | fields
    return cbor2.dumps(cbor2.CBORTag(55799, fields))


class Dectris:
    def __init__(self, queue: int = 1000) -> None:
        self._context = zmq.Context()
        self.socket = self._context.socket(zmq.PUSH)
        self.socket.sndhwm, self.socket.sndtimeo = queue, 60_000
        self.address = f"127.0.0.1:{self.socket.bind_to_random_port('tcp://127.0.0.1')}"

    def close(self) -> None:
        self._context.destroy(linger=0)


def area_detector_bytes(pixels: np.ndarray, codec: str) -> bytes:
    """As NDPluginCodec packs it."""
    return {
        "jpeg": lambda: imagecodecs.jpeg_encode(pixels),
        "zlib": lambda: zlib.compress(pixels.tobytes(), 1),
        "blosc": lambda: numcodecs.blosc.compress(pixels, b"lz4", 5, numcodecs.blosc.BITSHUFFLE),
        "lz4": lambda: imagecodecs.lz4_encode(pixels.tobytes()),
        "lz4hdf5": lambda: hdf5_chunk(pixels, "lz4"),
        "bslz4": lambda: hdf5_chunk(pixels, "bslz4")[12:],
    }[codec]()


def nt_array(pixels: np.ndarray, codec: str = "", **attributes: object) -> Value:
    data = np.frombuffer(area_detector_bytes(pixels, codec), np.uint8) if codec else pixels.ravel()
    fields = {
        "value": (f"{_MEMBERS[data.dtype.name]}Value", data),
        "codec": {"name": codec, "parameters": _SCALAR_TYPES.get(pixels.dtype.name, 2)},
        "compressedSize": data.nbytes,
        "uncompressedSize": pixels.nbytes,
        "dimension": [{"size": size, "fullSize": size, "binning": 1} for size in reversed(pixels.shape)],
        "attribute": [{"name": name, "value": value} for name, value in {"ColorMode": 0, **attributes}.items()],
    }
    return Value(NTNDArray.buildType(), fields)


class AreaDetector:
    """Serves `camera:Image`, and tomoscan's variables under `tomo:`."""

    CHANNEL = "camera:Image"

    def __init__(self, **variables: float | str) -> None:
        self._image = SharedPV(initial=Value(NTNDArray.buildType(), {}))
        self._variables = {name: SharedPV(initial=_variable(name, value)) for name, value in variables.items()}
        self._channels = {self.CHANNEL: self._image} | {f"tomo:{name}": pv for name, pv in self._variables.items()}
        self._server = Server(providers=[self._channels], isolate=True)
        self._conf = self._server.conf()
        self.environment = LOOPBACK_ONLY | {"EPICS_PVA_BROADCAST_PORT": self._conf["EPICS_PVAS_BROADCAST_PORT"]}
        self.address = f"127.0.0.1:{self._conf['EPICS_PVAS_SERVER_PORT']}"

    def post(self, value: Value, unique_id: int, time_s: float | None = None) -> None:
        seconds, nanoseconds = divmod(int((time_s or time.time()) * 1e9), 10**9)
        value["uniqueId"], value["dataTimeStamp"] = unique_id, {"secondsPastEpoch": seconds, "nanoseconds": nanoseconds}
        self._image.post(value)

    def set(self, stamp_s: int = 0, **variables: float | str) -> None:
        for name, value in variables.items():
            update, field = self._variables[name].current(), "value.index" if isinstance(value, str) else "value"
            update[field] = _variable(name, value)[field]
            update["timeStamp.secondsPastEpoch"] = stamp_s
            self._variables[name].post(update)

    def close(self) -> None:
        self._server.stop()

    def serve_again(self) -> None:
        self._server = Server(providers=[self._channels], conf=self._conf, useenv=False)


def _variable(name: str, value: float | str) -> Value:
    if name.endswith(("PVName", "PVPrefix")):
        return NTScalar("s").wrap(value)
    if isinstance(value, str):
        choices = _CHOICES.get(name, MODES)
        return NTEnum().wrap({"index": choices.index(value), "choices": choices})
    return NTScalar("i" if isinstance(value, int) else "d").wrap(value)
