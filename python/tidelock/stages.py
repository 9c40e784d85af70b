"""Stages in Python. See docs/python.md.

A plugin carries this file's text, and runs it in each of its nodes. So it imports nothing else of this package.
"""
import contextlib
import enum
import io
import json
import sys
import traceback
import types
from pathlib import PurePath
from typing import Any, Callable, Iterator, NamedTuple

import numpy as np

_NUMBERS = bool, int, float, complex
_CONSTANTS = *_NUMBERS, str, bytes, range, slice, type(None), enum.Enum, PurePath, np.generic, np.dtype
_CONTAINERS = tuple, list, set, frozenset, dict
_LARGE_BYTES = 1 << 16  # An array is not copied to be saved.


class Sizes(NamedTuple):
    """How many values a frame has, for each of a node's inputs and ports."""

    inputs: tuple[int, ...]
    ports: tuple[int, ...]


class Declaration(NamedTuple):
    name: str
    inputs: np.dtype
    ports: np.dtype


class DeclaredTwice(ValueError):
    pass


def stage(name: str, *, inputs: Any = np.uint8, ports: Any = np.uint8) -> Callable[[type], type]:
    """Declares a class as the stage of that name, whose frames have those types of value.

    Its `__init__(self, sizes, ...)` has the stage's parameters, and its `step(self, round, inputs, ports)` fills the
    ports. Its attributes are its state, unless their names begin with an underscore.
    """
    def declare(cls: type) -> type:
        setattr(cls, "_tidelock", Declaration(name, np.dtype(inputs), np.dtype(ports)))
        return cls
    return declare


def stages_in(file_name: str, text: str) -> dict[str, Any]:
    module = sys.modules[f"tidelock_stages:{file_name}"] = types.ModuleType(f"tidelock_stages:{file_name}")
    exec(compile(text, file_name, "exec"), vars(module))
    found: dict[str, Any] = {}
    for cls in vars(module).values():
        if not isinstance(cls, type) or "_tidelock" not in vars(cls):  # A subclass is no stage unless it is declared.
            continue
        name = vars(cls)["_tidelock"].name
        if found.setdefault(name, cls) is not cls:
            raise DeclaredTwice(f"{found[name].__name__} and {cls.__name__} are both stage '{name}'; rename one")
    return found


def _counts(frames: tuple[int, ...], dtype: np.dtype) -> tuple[int, ...]:
    if any(size % dtype.itemsize for size in frames):
        raise ValueError(f"give it frames of whole {dtype} values")
    return tuple(size // dtype.itemsize for size in frames)


def _span(array: np.ndarray) -> tuple[int, int]:
    """The bytes that it takes in memory, counted from its first value."""
    steps = [stride * (count - 1) for count, stride in zip(array.shape, array.strides)]
    return (sum(min(step, 0) for step in steps), sum(max(step, 0) for step in steps) + array.itemsize)


def _address(array: np.ndarray) -> int:
    return int(array.__array_interface__["data"][0])


def _bounds(array: np.ndarray) -> tuple[int, int]:
    low, high = _span(array)
    return _address(array) + low, _address(array) + high


def _is_dense(array: np.ndarray) -> bool:
    return bool(array.flags.c_contiguous or array.flags.f_contiguous)


def _memory_of(dense: np.ndarray) -> np.ndarray:
    return dense.ravel("K").view(np.uint8)


def _used_bytes(dtype: np.dtype) -> np.ndarray:
    """Which bytes of a value are not padding."""
    if dtype.subdtype:
        return np.resize(_used_bytes(dtype.base), dtype.itemsize)
    used = np.full(dtype.itemsize, not dtype.fields)
    for field, offset, *_ in (dtype.fields or {}).values():
        used[offset:offset + field.itemsize] |= _used_bytes(field)
    if dtype.type in (np.longdouble, np.clongdouble) and np.finfo(np.longdouble).nmant == 63:  # x86's has 80 bits.
        used.reshape(-1, np.dtype(np.longdouble).itemsize)[:, ::1 if dtype.isnative else -1][:, 10:] = False
    return used


def _npy_parts(array: np.ndarray) -> list[Any]:
    """What np.save would write, but with zeros for padding."""
    file, used = io.BytesIO(), _used_bytes(array.dtype)
    if array.nbytes >= _LARGE_BYTES and _is_dense(array) and used.all() and not array.dtype.fields:
        np.lib.format.write_array_header_1_0(file, np.lib.format.header_data_from_array_1_0(array))
        return [file.getvalue(), _memory_of(array)]
    np.save(file, array)
    if array.size and not used.all():
        np.frombuffer(file.getbuffer()[-array.nbytes:], np.uint8).reshape(array.size, -1)[:, ~used] = 0
    return [file.getvalue()]


def _kind(value: Any) -> str | None:
    if type(value) is int and not -2**63 <= value < 2**64:
        return "integer"
    if type(value) is np.ndarray or isinstance(value, np.generic):
        return None if value.dtype.hasobject else "array" if type(value) is np.ndarray else "scalar"
    return "number" if type(value) in _NUMBERS else None


def _refusal(name: str) -> TypeError:
    owner, _, own = name.rpartition(".")
    return TypeError(f"{owner or 'self'}.{own} cannot be saved; make it a number or a numpy array of them, or if it "
                     f"never changes, call it {owner or 'self'}._{own}")


def _record(name: str, value: Any, place: Any = None) -> list[Any]:
    kind = _kind(value)
    if kind is None:
        raise _refusal(name)
    if kind == "integer":
        return [f"{name} {kind} {value:x}\n".encode()]
    return [f"{name} {kind}{' ' + json.dumps(place) if place else ''}\n".encode(), *_npy_parts(np.asarray(value))]


def _is_plain(value: Any) -> bool:
    """Whether it is code, a constant, or a container of those, so that `_likeness` shows any change."""
    if isinstance(value, _CONTAINERS):
        return all(map(_is_plain, value.items() if isinstance(value, dict) else value))
    return isinstance(value, _CONSTANTS) or callable(value) or hasattr(value, "__get__")


def _likeness(value: Any) -> Any:
    """What differs once a class's attribute has changed."""
    if _kind(value):
        return b"".join(_record("", value))
    return repr(value) if isinstance(value, _CONTAINERS) else id(value)


class State:
    """Saves and restores a stage's attributes, and those of its classes that have changed.

    Each is a line with its name and kind, and then its values as np.save writes them. numpy adds values up in the order
    in which they lie in memory, and a write through one array shows in any other that shares it. So unless an array
    is dense and alone, its line also has its place: a block of memory, its offset there, and its strides. A block is
    named for an array that the stage began with, or else is made anew, and is known by its number and size.
    """

    def __init__(self, stage: Any, file_globals: dict[str, Any]) -> None:
        self._stage = stage
        classes = type(stage).__mro__[:-1]
        self._slots = [name for cls in classes for name, value in vars(cls).items()
                       if isinstance(value, types.MemberDescriptorType)]
        self._classes = {cls.__name__: cls for cls in classes}
        self._at_first = {name: (value, _likeness(value)) for name, value in self._of_classes().items()}
        for name, (value, _) in self._at_first.items():
            is_its_own = self._holder_of(name)[0].__module__ == file_globals["__name__"]  # Not a package's class.
            if is_its_own and not _kind(value) and not _is_plain(value):
                raise _refusal(name)
        hidden = {f"self.{name}": value for name, value in self._own().items() if name.startswith("_")}
        self._blocks = {name: value for name, value in (self._of_classes(hidden=True) | hidden | file_globals).items()
                        if _kind(value) == "array" and value.nbytes and _is_dense(value)}
        for name, value in self._values().items():
            if _kind(value) != "array" or not value.flags.writeable:
                continue
            for other, view in hidden.items():
                if isinstance(view, np.ndarray) and np.shares_memory(value, view):
                    raise ValueError(f"self.{name} and {other} share memory, and would not after a restart")

    def _own(self) -> dict[str, Any]:
        slots = {name: getattr(self._stage, name) for name in self._slots if hasattr(self._stage, name)}
        return slots | getattr(self._stage, "__dict__", {})

    def _of_classes(self, hidden: bool = False) -> dict[str, Any]:
        return {f"{owner}.{name}": value for owner, cls in self._classes.items() for name, value in vars(cls).items()
                if hidden or not name.startswith("_")}

    def _changed_in_classes(self) -> dict[str, Any]:
        return {name: value for name, value in self._of_classes().items()
                if name not in self._at_first or _likeness(value) != self._at_first[name][1]
                or (_kind(value) == "array" and _bounds(value) != _bounds(self._at_first[name][0]))}

    def _values(self) -> dict[str, Any]:
        own = {name: value for name, value in self._own().items() if not name.startswith("_")}
        return dict(sorted((own | self._changed_in_classes()).items()))

    def _places(self, values: dict[str, Any]) -> dict[str, Any]:
        arrays = {name: np.asarray(value) for name, value in values.items()  # A record is a view of its array.
                  if type(value) in (np.ndarray, np.void) and value.nbytes}
        named = {block: _bounds(array) for block, array in self._blocks.items()}
        places: dict[str, Any] = {}
        groups: list[tuple[int, int, list[str]]] = []  # Of arrays that overlap.
        for (low, high), name in sorted((_bounds(array), name) for name, array in arrays.items()):
            block = next((block for block, (first, end) in named.items() if first <= low and high <= end), None)
            if block:
                places[name] = block, _address(arrays[name]) - named[block][0], arrays[name].strides
            elif groups and low < groups[-1][1]:
                first, end, names = groups.pop()
                groups.append((first, max(end, high), [*names, name]))
            else:
                groups.append((low, high, [name]))
        groups = [group for group in groups if len(group[2]) > 1 or not _is_dense(arrays[group[2][0]])]
        for number, (first, end, names) in enumerate(sorted(groups, key=lambda group: min(group[2]))):
            for name in names:
                places[name] = (number, end - first), _address(arrays[name]) - first, arrays[name].strides
        return places

    def save(self) -> list[Any]:
        values = self._values()
        places = self._places(values)
        return [part for name, value in values.items() for part in _record(name, value, places.get(name))]

    def _holder_of(self, name: str) -> tuple[Any, str]:
        owner, _, own = name.rpartition(".")
        return self._classes[owner] if owner else self._stage, own

    def _read(self, saved: bytes) -> Iterator[tuple[str, Any]]:
        file, made = io.BytesIO(saved), {}
        while line := file.readline():
            name, kind, *more = line.decode().split(maxsplit=2)
            if kind == "integer":
                yield name, int(more[0], 16)
                continue
            value = np.load(file)
            if more:
                block, offset, strides = json.loads(more[0])
                if isinstance(block, list) and block[0] not in made:
                    made[block[0]] = np.zeros(block[1], np.uint8)
                memory = made[block[0]] if isinstance(block, list) else _memory_of(self._blocks[block])
                values, value = value, np.ndarray(value.shape, value.dtype, memory, offset, strides)
                if value.flags.writeable:
                    value[...] = values
            yield name, value if kind == "array" else value[()] if kind == "scalar" else value.item()

    def restore(self, saved: bytes) -> None:
        for name in self._values():
            delattr(*self._holder_of(name))
        for name, (value, likeness) in self._at_first.items():
            if _kind(value) == "array" and _likeness(value) != likeness:
                value[...] = np.load(io.BytesIO(likeness.partition(b"\n")[2]))
            if name not in self._of_classes():
                setattr(*self._holder_of(name), value)
        for name, value in self._read(saved):
            setattr(*self._holder_of(name), value)


class Node:
    """One use of a stage, as python_stage.cpp drives it."""

    def __init__(self, file_name: str, text: str, name: str, params: dict[str, Any], input_bytes: tuple[int, ...],
                 port_bytes: tuple[int, ...]) -> None:
        self.file_name = file_name
        package = sys.modules.setdefault("tidelock", types.ModuleType("tidelock"))
        vars(package).setdefault("stage", stage)
        with self.explained():
            cls = stages_in(file_name, text)[name]
            self.declared = cls._tidelock
            self.sizes = Sizes(_counts(input_bytes, self.declared.inputs), _counts(port_bytes, self.declared.ports))
            self.stage = cls() if cls.__init__ is object.__init__ else cls(self.sizes, **params)
            self.state = State(self.stage, vars(sys.modules[f"tidelock_stages:{file_name}"]))
        self.save()  # So that state which cannot be saved is refused at once.

    def explain(self, error: BaseException) -> RuntimeError:
        own = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename == self.file_name]
        place = f"{self.file_name}:{own[-1].lineno}" if own else self.file_name
        remedy = f"; install it for {sys.executable} on every machine" if isinstance(error, ImportError) else ""
        return RuntimeError(f"{place}: {type(error).__name__}: {error}{remedy}")

    @contextlib.contextmanager
    def explained(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            raise self.explain(error) from None

    def step(self, round: int, frames: tuple[bytes, ...]) -> tuple[np.ndarray, ...]:
        ports = tuple([np.zeros(count, self.declared.ports) for count in self.sizes.ports])
        try:
            self.stage.step(round, tuple([np.frombuffer(frame, self.declared.inputs) for frame in frames]), ports)
        except Exception as error:
            raise self.explain(error) from None
        return ports

    def save(self) -> list[Any]:
        """The bytes of its state, in parts. Some are the stage's own memory."""
        with self.explained():
            return self.state.save()

    def restore(self, saved: bytes) -> None:
        self.state.restore(saved)
