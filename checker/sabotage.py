"""The orders for sabotage.c on one machine. They outlast its processes, as a wrong clock or a sick disk would."""
import ctypes
import mmap
import subprocess
from pathlib import Path


class Orders(ctypes.Structure):
    _fields_ = [(name, ctypes.c_long) for name in ("clock_offset_s", "sync_delay_ms", "syncs_to_fail", "reads_fail")]


def infiltrate(machine):
    """From its next start, the machine obeys `machine.sabotage`."""
    library, path = machine.disk.root.with_name("sabotage.so"), machine.disk.root.with_suffix(".orders")
    if not library.exists():
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_suffix(".c"), "-o", library], check=True)
    path.write_bytes(bytes(Orders()))
    with open(path, "r+b") as file:
        machine.sabotage = Orders.from_buffer(mmap.mmap(file.fileno(), 0))
    machine.command = ["env", f"LD_PRELOAD={library}", f"SABOTAGE={path}", *machine.command]
