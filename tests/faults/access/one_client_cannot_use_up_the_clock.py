"""A client that may write everywhere opens an edited cut whose time is a year later, writes, and does so some
530 times. Another user then appends three lines to a file in another container, and replaces a file twice.
All that was acknowledged must show. The first client may be refused at any step. With `control` the cut's
time is left as it is."""

import base64
import sys

from rig import CLUSTER, at, attempt, check, config, plait, refused, run, up, verdict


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


STEP = 0 if "control" in sys.argv else 365 * 86400 * 10**9
up()
run("plait", "credential", CLUSTER, "arden", "kim", "--write-all", check=True)
with plait.connect(config("arden.kim"), "hers") as s:
    s.put("f", b"x")
    s.publish()
    with s.view() as view:
        got = attempt(lambda: s.view(with_time(view.cut, lambda old: old)).get("f"))
    check("a cut whose time is left as it is opens (control)", got == b"x", repr(got))


def push():
    s = plait.connect(config("arden.kim"), "hers", timeout=5)
    for _ in range(540):
        s.put("f", b"x")
        s.publish()
        with s.view() as view:
            s.view(with_time(view.cut, lambda old: min(old + STEP, 2**64 - 1))).close()


print("the first client:", repr(attempt(push)))
s = at(timeout=10)
lines = [line for line in (b"1\n", b"2\n", b"3\n") if not refused(attempt(lambda: s.append("log", line)))]
puts = [data for data in (b"old", b"new") if not refused(attempt(lambda: s.put("f", data)))]
attempt(s.close)
log, last = attempt(lambda: at().get("log")), attempt(lambda: at().get("f"))
check("another user's appends", log == b"1\n2\n3\n", f"acknowledged {lines}, read {log!r}")
check("another user's puts", last == b"new", f"acknowledged {puts}, read {last!r}")
verdict("other users' acknowledged writes show")
