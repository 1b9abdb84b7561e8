"""A Python file that is open for writing seeks, truncates and reads as a local one does."""

import contextlib
import io
import random
import subprocess
import sys
import wave
import zipfile

import fsspec
import h5py
import numpy as np
import plait
import pytest
import soundfile
import tifffile
import xarray
from fsspec_files import OLD, fs, name  # noqa: F401
from harness import noise

# ruff: noqa: F811

MIB = 1 << 20


def random_call(chance, scale, mode):
    size, place = chance.randrange(scale // chance.choice([1, 1, 50])), chance.randrange(3 * scale)
    data = chance.randbytes(size)
    writes = [("write", data)] * 4 + [("seek", place), ("seek", 0, 2), ("seek", 0, 2), ("tell",), ("flush",)]
    cuts = [] if "a" in mode else [("truncate",), ("truncate", place), ("seek", -size, 1)]
    return chance.choice(writes + cuts + [("read", size), ("readline",), ("read",)] * ("+" in mode))


def outcome(file, call):
    try:
        return getattr(file, call[0])(*call[1:])
    except OSError as error:
        return error.errno


@pytest.mark.parametrize("mode", ["wb", "w+b", "r+b", "a+b", "writer"])
@pytest.mark.parametrize("scale", [100, 400_000])
def test_random_calls_give_what_a_local_file_does(fs, container, name, tmp_path, mode, scale):
    for seed in range(8):
        chance = random.Random(seed)
        fs.pipe(name, old := noise(scale, seed))
        (local := tmp_path / "f").write_bytes(old)
        ours = fs.session(container).writer("f") if mode == "writer" else fs.open(name, mode, 100_000)
        with ours, open(local, mode.replace("writer", "wb"), buffering=0) as theirs:
            for _ in range(40):
                call = random_call(chance, scale, mode)
                if call != ("write", b""):
                    assert outcome(ours, call) == outcome(theirs, call), (seed, call[0])
            assert "a" in mode or fs.cat(name) == old
        assert fs.cat(name) == local.read_bytes(), seed


def test_a_limited_credential_changes_what_it_has_streamed(cluster, container):
    cluster.plait("credential", cluster.dir, "arden", container, "--write", container)
    data = bytearray(noise(3 * MIB))
    with plait.connect(cluster.dir / f"arden.{container}.toml", container) as session:
        with session.writer("f") as file:
            file.write(data)
            file.seek(5)
            file.write(b"header")
            file.truncate(1 << 40)
        data[5:11] = b"header"
        assert (session.get("f", 0, 3 * MIB + 9), session.stat("f").size) == (data + bytes(9), 1 << 40)


def test_a_file_that_is_written_in_order_needs_neither_memory_nor_a_disk(fs, name):
    program = f"""if True:
        import fsspec, resource, os
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        block = os.urandom(1 << 20)
        peak = lambda: int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
        with fsspec.open("plait://{name}", "wb") as file:
            before = peak()
            for _ in range(200):
                file.write(block)
            file.seek(0)
            file.write(b"header")
        print((peak() - before) >> 10)"""
    assert int(subprocess.check_output([sys.executable, "-c", program])) < 64
    assert (fs.size(name), fs.cat_file(name, 0, 6)) == (200 * MIB, b"header")
    fs.rm(name)


def test_a_spool_that_fails_saves_nothing(fs, name):
    program = f"""if True:
        import contextlib, fsspec, resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        with fsspec.open("plait://{name}", "w+b") as file, contextlib.suppress(OSError):
            file.write(bytes(9 << 20))"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.returncode, "temporary copy" in done.stderr, fs.cat(name)) == (1, True, OLD)


def test_an_update_keeps_attributes_and_undoes_no_other_write(fs, container, name):
    session = fs.session(container)
    session.put("f", OLD, {"stage": "align"}, mode=0o600)
    before = session.stat("f")
    with contextlib.suppress(KeyError), fs.open(name, "r+b") as file:
        assert file.read() == OLD
        raise KeyError
    fs.open(name, "r+b").close()
    assert session.stat("f") == before
    with fs.transaction:
        with fs.open(name, "r+") as file:
            file.write("THE")
        assert fs.cat(name) == OLD
    assert (fs.cat(name), session.stat("f").meta, fs.info(name)["mode"]) == (
        b"THE" + OLD[3:],
        before.meta,
        0o600,
    )
    with pytest.raises(plait.StaleError), fs.open(name, "r+b") as file:
        file.write(b"mine")
        session.write_at("f", 4, b"new")
    assert fs.cat(name) == b"THE new contents"
    with pytest.raises(FileNotFoundError):
        fs.open(f"{name}2", "r+b")
    with pytest.raises(FileExistsError):
        fs.open(name, "x+b")


def test_only_a_file_with_a_plus_reads(fs, name):
    for mode in "wb", "ab":
        with fs.open(name, mode) as file, pytest.raises(io.UnsupportedOperation):
            file.read()
    with pytest.raises(plait.InvalidError):
        fs.open(name, "wrb")


@pytest.mark.parametrize("codec", ["gzip", "bz2"])
def test_a_compressed_file_whose_seek_was_refused_is_not_saved(fs, name, codec):
    with pytest.raises(plait.Error, match="cut short"), fs.open(name, "wb", compression=codec) as file:
        file.write(b"....body")
        with contextlib.suppress(OSError):
            file.seek(0)
        file.write(b"head")
    assert fs.cat(name) == OLD


SAMPLES = np.random.default_rng(0).integers(-9000, 9000, (3000, 1000), dtype="i2")


def save_wave(file):
    with wave.open(file, "wb") as sound:
        sound.setparams((1, 2, 16000, 0, "NONE", ""))
        for row in SAMPLES:
            sound.writeframes(row.tobytes())


def save_hdf5(file):
    with h5py.File(file, "w") as top:
        top.create_dataset("x", data=SAMPLES, chunks=(100, 100))


def read_sound(file):
    return soundfile.read(file, dtype="int16")[0].reshape(SAMPLES.shape)


FORMATS = {
    "flac": (lambda file: soundfile.write(file, SAMPLES.ravel(), 16000, format="FLAC"), read_sound),
    "wav": (lambda file: soundfile.write(file, SAMPLES.ravel(), 16000, format="WAV"), read_sound),
    "wave": (save_wave, read_sound),
    "hdf5": (save_hdf5, lambda file: h5py.File(file)["x"][:]),
    "netcdf": (
        lambda file: xarray.Dataset({"x": (("a", "b"), SAMPLES)}).to_netcdf(file, engine="h5netcdf"),
        lambda file: xarray.open_dataset(file, engine="h5netcdf").x.values,
    ),
    "tiff": (lambda file: tifffile.imwrite(file, SAMPLES), tifffile.imread),
    "tiled tiff": (
        lambda file: tifffile.imwrite(file, SAMPLES, tile=(64, 64), compression="zlib"),
        tifffile.imread,
    ),
    "npz": (lambda file: np.savez(file, x=SAMPLES), lambda file: np.load(file)["x"]),
}


@pytest.mark.parametrize("mode", ["wb", "w+b"])
@pytest.mark.parametrize("kind", FORMATS)
def test_a_library_that_seeks_saves_its_file(fs, name, kind, mode):
    save, load = FORMATS[kind]
    with fsspec.open(f"plait://{name}", mode) as file:
        save(file)
    assert np.array_equal(load(io.BytesIO(fs.cat(name))), SAMPLES)


def test_an_archive_and_a_data_set_take_more(fs, name):
    for mode, entry in ("wb", "a"), ("r+b", "b"):
        with fs.open(name, mode) as file, zipfile.ZipFile(file, "a" if "r" in mode else "w") as archive:
            archive.writestr(entry, entry)
    assert zipfile.ZipFile(io.BytesIO(fs.cat(name))).namelist() == ["a", "b"]
    for mode, entry in ("w+b", "a"), ("r+b", "b"):
        with fs.open(name, mode) as file, h5py.File(file, mode[:2].replace("w+", "w")) as top:
            top[entry] = SAMPLES
    assert [it[-1, -1] for it in h5py.File(io.BytesIO(fs.cat(name))).values()] == [SAMPLES[-1, -1]] * 2
