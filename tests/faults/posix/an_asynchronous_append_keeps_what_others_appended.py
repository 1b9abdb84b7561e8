"""While two sites are cut off from each other, a program at each appends a line to one file. One uses Linux
AIO with `RWF_APPEND`. Concurrent appends are all kept, so after the heal the file must have both lines,
unless the write failed. Control: the file is open with `O_APPEND`."""

import ctypes
import os
import struct
import sys
import threading
import time

from rig import at, attempt, check, dev, leave, mount, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

RWF_APPEND, WRITE = 0x10, 1
IO_SETUP, IO_GETEVENTS, IO_SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[os.uname().machine]
libc = ctypes.CDLL(None)


def append_by_aio(file, data):
    context, buffer, event = (
        ctypes.c_ulong(),
        ctypes.create_string_buffer(data),
        ctypes.create_string_buffer(32),
    )
    fields = (0, 0, RWF_APPEND, WRITE, 0, file, ctypes.addressof(buffer), len(data), 0, 0, 0, 0)
    request = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", *fields))
    assert libc.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    assert libc.syscall(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) == 1
    assert libc.syscall(IO_GETEVENTS, context, 1, 1, event, None) == 1
    return struct.unpack("QQqq", event.raw)[2]


up(sites="arden,brisk")
with at() as session:
    session.put("log", b"start\n")
    token = session.token()
place, far = mount("c"), at("brisk", after=token)
dev("partition", "arden")
far.append("log", b"brisk\n")
far.publish()
time.sleep(1)
file = os.open(place / "log", os.O_WRONLY | (os.O_APPEND if CONTROL else 0))
saved = append_by_aio(file, b"arden\n") == 6 and not refused(attempt(lambda: os.close(file)))
dev("heal")
far.wait_for(os.getxattr(place, "user.plait.token").decode(), timeout=60)
lines = far.get("log").split()
check("the lines", b"brisk" in lines and (b"arden" in lines or not saved), lines)
verdict("both sites' lines")
