"""Writes the C++ of a plugin whose stages are in Python."""
import inspect
import sys
import sysconfig
import typing
from pathlib import Path
from typing import Any

from . import stages
from ._native import BadInput, Failure

_KINDS: dict[Any, tuple[str, str]] = {
    bool: ("boolean", "bool"), int: ("integer", "std::int64_t"), float: ("real", "double"),
    str: ("text", "std::string"), tuple[int, ...]: ("integers", "std::vector<std::int64_t>"),
    tuple[float, ...]: ("reals", "std::vector<double>")}


def compiler_flags() -> list[str]:
    headers = Path(sysconfig.get_path("include"))
    if not (headers / "Python.h").exists():
        raise Failure(f"a stage in Python needs {headers}/Python.h; install python3-dev")
    package, libraries = Path(__file__).parent, sysconfig.get_config_var("LIBDIR")
    # What is left to compile only lists the stages, so it need not be fast.
    return ["-Og", f"-I{package}", str(package / "libpython_stage.a"), f"-L{libraries}", f"-Wl,-rpath,{libraries}",
            f"-lpython{sysconfig.get_config_var('LDVERSION')}"]


def source_of(path: Path) -> str:
    text = path.read_text(encoding="utf-8-sig")
    try:
        found = stages.stages_in(path.name, text)
    except stages.DeclaredTwice as error:
        raise BadInput(f"{path}: {error}") from None
    if not found:
        raise BadInput(f"{path} has no stages; put @tidelock.stage(NAME) before each class")
    code = ", ".join(map(_literal, (sys.executable, sys.prefix, inspect.getsource(stages), path.name, text)))
    is_module = path.stem.isidentifier() and path.stem.isascii()
    module = f"TIDELOCK_PYTHON_MODULE({path.stem})\n" if is_module else ""
    return (f"#include <python_stage.hpp>\nusing namespace tidelock;\n"
            f"static const python::Code kCode = {{{code}}};\n{module}"
            f"TIDELOCK_PLUGIN({', '.join(_stage_type(name, cls) for name, cls in found.items())})\n")


def _stage_type(name: str, cls: Any) -> str:
    if not callable(getattr(cls, "step", None)):
        raise BadInput(f"stage '{name}' needs a method step(self, round, inputs, ports)")
    given = list(inspect.signature(cls.__init__).parameters.values())[2:] if cls.__init__ is not object.__init__ else []
    hints = typing.get_type_hints(cls.__init__) if given else {}
    params = ", ".join(_parameter(name, each, hints.get(each.name, type(each.default))) for each in given)
    make = f"[](const Setup& setup) {{ return python::make_stage(kCode, {_literal(name)}, setup); }}"
    cost = "[](const Setup&) { return Cost{.round_ns = 20000}; }"
    return f"{{.name = {_literal(name)}, .params = {{{params}}}, .cost = {cost}, .make = {make}}}"


def _parameter(stage: str, parameter: inspect.Parameter, hint: Any) -> str:
    if parameter.name == "lag":
        return "lag_parameter()"
    if hint not in _KINDS:
        raise BadInput(f"say what parameter '{parameter.name}' of stage '{stage}' is, with a default or an annotation: "
                       "bool, int, float, str, tuple[int, ...] or tuple[float, ...]")
    kind, cpp_type = _KINDS[hint]
    default = parameter.default
    values = default if isinstance(default, tuple) else (default,)
    fallback = "std::nullopt" if default is parameter.empty else f"{cpp_type}{{{', '.join(map(_literal, values))}}}"
    return f"{{{_literal(parameter.name)}, Kind::{kind}, {fallback}}}"


def _literal(value: Any) -> str:
    if isinstance(value, str):
        return '"' + "".join(f"\\{byte:03o}" for byte in value.encode()) + '"'
    return repr(value).lower().replace("inf", "HUGE_VAL").replace("nan", "NAN")
