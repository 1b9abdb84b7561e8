"""Changes the time in a cut's string."""

import base64


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out) + bytes([number])


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def with_time(cut, change):
    """The string of `cut`, with `change` applied to its time and its checksum made right."""
    body, place = base64.urlsafe_b64decode(cut[4:] + "===")[:-4], 1

    def number():
        nonlocal place
        value = shift = 0
        while True:
            byte, place = body[place], place + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    for _ in range(number()):  # Lanes: an id, an offset and the logs that are held back.
        place += 8
        number()
        [number() for _ in range(2 * number())]
    [number() for _ in range(2 * number())]  # Terms.
    begins, old = place, number()
    body = body[:begins] + varint(change(old)) + body[place:]
    return "cut_" + base64.urlsafe_b64encode(body + crc32c(body).to_bytes(4, "little")).decode().rstrip("=")
