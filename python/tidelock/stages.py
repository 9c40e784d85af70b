"""Stages in Python. See docs/python.md.

A plugin carries this file's text, and runs it in each of its nodes. So it imports nothing else of this package.
"""
import contextlib
import io
import itertools
import sys
import traceback
import types
from typing import Any, Callable, Iterator, NamedTuple

import numpy as np

_NUMBERS = bool, int, float, complex


class Sizes(NamedTuple):
    """How many values a frame has, for each of a node's inputs and ports."""

    inputs: tuple[int, ...]
    ports: tuple[int, ...]


class Declaration(NamedTuple):
    name: str
    inputs: np.dtype
    ports: np.dtype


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
    return {cls._tidelock.name: cls for cls in vars(module).values()
            if isinstance(cls, type) and hasattr(cls, "_tidelock")}


def _counts(frames: tuple[int, ...], dtype: np.dtype) -> tuple[int, ...]:
    if any(size % dtype.itemsize for size in frames):
        raise ValueError(f"give it frames of whole {dtype} values")
    return tuple(size // dtype.itemsize for size in frames)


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

    def state(self) -> dict[str, Any]:
        return {name: value for name, value in sorted(vars(self.stage).items()) if not name.startswith("_")}

    def save(self) -> bytes:
        state, file = self.state(), io.BytesIO()
        with self.explained():
            for name, value in state.items():
                kind = ("array" if type(value) is np.ndarray else "scalar" if isinstance(value, np.generic)
                        else "number" if type(value) in _NUMBERS else None)
                if kind is None or np.asarray(value).dtype.hasobject:
                    raise TypeError(f"self.{name} cannot be saved; make it a number or a numpy array of them, or if it "
                                    f"never changes, call it self._{name}")
                file.write(f"{name} {kind}\n".encode())
                np.save(file, np.asarray(value))
            arrays = [(name, value) for name, value in vars(self.stage).items() if isinstance(value, np.ndarray)]
            for (one, first), (other, second) in itertools.combinations(arrays, 2):
                if (one in state or other in state) and first.flags.writeable and np.shares_memory(first, second):
                    raise ValueError(f"self.{one} and self.{other} share memory, and would not after a restart")
        return file.getvalue()

    def restore(self, saved: bytes) -> None:
        for name in self.state():
            delattr(self.stage, name)
        file = io.BytesIO(saved)
        while line := file.readline():
            name, kind = line.decode().split()
            value = np.load(file)
            setattr(self.stage, name, value if kind == "array" else value[()] if kind == "scalar" else value.item())
