#include "python_stage.hpp"

#include <Python.h>
#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <cstring>
#include <mutex>

namespace tidelock::python {
namespace {

struct Release {
  void operator()(PyObject* object) const { Py_DECREF(object); }
};
using Object = std::unique_ptr<PyObject, Release>;

// Takes a new reference over, or else throws what Python has raised.
Object checked(PyObject* result) {
  if (result != nullptr) return Object(result);
  PyObject *type = nullptr, *error = nullptr, *trace = nullptr;
  PyErr_Fetch(&type, &error, &trace);
  PyErr_NormalizeException(&type, &error, &trace);
  const Object held[] = {Object(type), Object(error), Object(trace)};
  const Object text(PyObject_Str(error));
  const char* words = text ? PyUnicode_AsUTF8(text.get()) : nullptr;
  throw std::runtime_error(words != nullptr ? words : "Python has failed");
}

// Starts Python if need be, and holds its lock.
class Interpreter {
 public:
  explicit Interpreter(const Code& code) {
    static std::once_flag once;
    std::call_once(once, start, code.program);
    lock_ = PyGILState_Ensure();
  }
  Interpreter(const Interpreter&) = delete;
  ~Interpreter() { PyGILState_Release(lock_); }

 private:
  static void start(const char* program) {
    if (Py_IsInitialized() != 0) return;
    // Packages such as numpy look for Python's symbols among the global ones.
    if (Dl_info python; dladdr(reinterpret_cast<void*>(&Py_IsInitialized), &python) != 0)
      dlopen(python.dli_fname, RTLD_NOW | RTLD_GLOBAL);
    setenv("OPENBLAS_NUM_THREADS", "1", 1);  // Its sums depend on how many threads share them.
    // Or else the kernel would clear new pages for every large array in every round.
    mallopt(M_MMAP_THRESHOLD, 32 << 20);
    mallopt(M_TRIM_THRESHOLD, 256 << 20);
    PyConfig config;
    PyConfig_InitPythonConfig(&config);
    config.install_signal_handlers = 0;
    config.buffered_stdio = 0;
    config.use_hash_seed = 1;  // So that a set of strings has the same order in every process.
    config.hash_seed = 0;
    PyConfig_SetBytesString(&config, &config.program_name, program);
    const PyStatus status = Py_InitializeFromConfig(&config);
    PyConfig_Clear(&config);
    if (PyStatus_Exception(status) != 0) throw std::runtime_error(std::string("cannot start ") + program);
    PyEval_SaveThread();
  }

  PyGILState_STATE lock_;
};

Object to_python(std::int64_t value) { return checked(PyLong_FromLongLong(value)); }
Object to_python(std::size_t value) { return checked(PyLong_FromSize_t(value)); }
Object to_python(double value) { return checked(PyFloat_FromDouble(value)); }
Object to_python(bool value) { return checked(PyBool_FromLong(value ? 1 : 0)); }
Object to_python(const std::string& value) {
  return checked(PyUnicode_FromStringAndSize(value.data(), std::ssize(value)));
}
// A copy, so that a stage may keep it.
Object to_python(InputFrame frame) {
  return checked(PyBytes_FromStringAndSize(reinterpret_cast<const char*>(frame.data), Py_ssize_t(frame.size)));
}
template <std::ranges::sized_range Values>
Object to_python(const Values& values) {
  Object tuple = checked(PyTuple_New(std::ssize(values)));
  for (Py_ssize_t at = 0; const auto& value : values) PyTuple_SET_ITEM(tuple.get(), at++, to_python(value).release());
  return tuple;
}

std::span<const std::byte> bytes_of(PyObject* bytes) {
  return {reinterpret_cast<const std::byte*>(PyBytes_AS_STRING(bytes)), std::size_t(PyBytes_GET_SIZE(bytes))};
}

class PythonStage final : public Stage {
 public:
  PythonStage(const Code& code, const char* name, const Setup& setup) : code_(code) {
    const Interpreter interpreter(code_);
    const Object support = checked(PyDict_New());
    PyDict_SetItemString(support.get(), "__name__", to_python(std::string("tidelock.stages")).get());
    checked(PyRun_String(code.support, Py_file_input, support.get(), support.get()));
    const Object params = checked(PyDict_New());
    for (const auto& [key, value] : setup.params) {
      const Object given = std::visit([](const auto& each) { return to_python(each); }, value);
      PyDict_SetItemString(params.get(), key.c_str(), given.get());
    }
    node_ = checked(PyObject_CallFunction(PyDict_GetItemString(support.get(), "Node"), "sssOOO", code.file_name,
                                          code.text, name, params.get(), to_python(setup.input_bytes).get(),
                                          to_python(setup.port_bytes).get()));
  }
  ~PythonStage() override {
    const Interpreter interpreter(code_);
    node_.reset();
  }

  void step(const Step& step) override {
    const Interpreter interpreter(code_);
    const Object frames =
        checked(PyObject_CallMethod(node_.get(), "step", "KO", 0ULL + step.round, to_python(step.inputs).get()));
    for (Py_ssize_t at = 0; const PortFrame& port : step.ports) {
      Py_buffer frame;
      if (PyObject_GetBuffer(PyTuple_GET_ITEM(frames.get(), at++), &frame, PyBUF_SIMPLE) != 0) checked(nullptr);
      const bool fits = std::size_t(frame.len) == port.size;
      if (fits) std::memcpy(port.data, frame.buf, port.size);
      PyBuffer_Release(&frame);
      if (!fits) throw std::runtime_error("the stage has resized a port");
    }
  }

  void state(State& state) override {
    const Interpreter interpreter(code_);
    const Object saved = checked(PyObject_CallMethod(node_.get(), "save", nullptr));
    const std::span<const std::byte> own = bytes_of(saved.get());
    std::vector<std::byte> bytes(own.begin(), own.end());
    state(bytes);
    if (std::ranges::equal(bytes, own)) return;
    checked(PyObject_CallMethod(node_.get(), "restore", "O", to_python(InputFrame{bytes.data(), bytes.size()}).get()));
  }

 private:
  const Code& code_;
  Object node_;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Code& code, const char* name, const Setup& setup) {
  return std::make_unique<PythonStage>(code, name, setup);
}

}  // namespace tidelock::python
