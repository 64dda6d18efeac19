"""As much of protobuf as etcd's files and elections need: numbers and bytes, under tags of one byte."""

_KIND, _TEXT = 0x07, 2


def fields(message: bytes) -> tuple[dict[int, bytes], dict[int, int]]:
    """The bytes and the numbers, by tag. Raises `IndexError` if the message is cut short."""
    texts, numbers, at = dict[int, bytes](), dict[int, int](), 0
    while at < len(message):
        tag, (number, at) = message[at], _varint(message, at + 1)
        if tag & _KIND == _TEXT:
            texts[tag] = message[at : (at := at + number)]
        else:
            numbers[tag] = number
    if at > len(message):
        raise IndexError("an entry is cut short")
    return texts, numbers


def numbered(*numbers: int) -> bytes:
    """A message with these as its first fields."""
    message = bytearray()
    for field, number in enumerate(numbers, 1):
        *lower, highest = (number >> shift & 0x7F for shift in range(0, number.bit_length() or 1, 7))
        message += bytes([field << 3, *(0x80 | group for group in lower), highest])
    return bytes(message)


def _varint(message: bytes, at: int) -> tuple[int, int]:
    number = shift = 0
    while message[at] & 0x80:
        number, shift, at = number | (message[at] & 0x7F) << shift, shift + 7, at + 1
    return number | message[at] << shift, at + 1
