#include "python_stage.hpp"

#include <Python.h>
#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <utility>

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
    // Its sums depend on how many threads share them. One that the program has loaded has read the variable already.
    setenv("OPENBLAS_NUM_THREADS", "1", 1);
    if (void* set_threads = dlsym(RTLD_DEFAULT, "openblas_set_num_threads"))
      reinterpret_cast<void (*)(int)>(set_threads)(1);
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
    if (PyStatus_Exception(status) != 0)
      throw std::runtime_error(std::string("cannot start ") + program + ": " +
                               (status.err_msg != nullptr ? status.err_msg : "it has exited"));
    PyEval_SaveThread();
  }

  PyGILState_STATE lock_;
};

// Python silently takes its built-in prefix if its program is missing, and a process can start only one Python.
void insist_on_its_python(const Code& code) {
  const char* prefix = PyUnicode_AsUTF8(PySys_GetObject("prefix"));
  std::error_code ignored;
  if (prefix != nullptr &&
      (std::string_view(prefix) == code.prefix || std::filesystem::equivalent(prefix, code.prefix, ignored)))
    return;
  throw std::runtime_error(std::string(code.file_name) + " was built for " + code.program +
                           ", and would get the packages of " + (prefix != nullptr ? prefix : "another") +
                           "; install that Python where the agents can read it, or build all stages again with one "
                           "that is there. A confined audit needs --trust-code for it");
}

// numpy's errors, `decimal` and threading.local are set for each thread. A stage may be called on any thread, which it
// may share with others, so it has settings of its own.
struct ThreadSettings {
  Object dictionary = checked(PyDict_New());
  Object context = checked(PyContext_New());
};

// The thread has them while this lives.
class InSettings {
 public:
  explicit InSettings(const ThreadSettings& settings)
      : context_(settings.context.get()), outer_(std::exchange(PyThreadState_Get()->dict, settings.dictionary.get())) {
    PyContext_Enter(context_);
  }
  InSettings(const InSettings&) = delete;
  ~InSettings() {
    PyContext_Exit(context_);
    PyThreadState_Get()->dict = outer_;
  }

 private:
  PyObject* context_;
  PyObject* outer_;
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

// They last as long as the object does.
std::span<const std::byte> bytes_of(PyObject* object) {
  Py_buffer buffer;
  if (PyObject_GetBuffer(object, &buffer, PyBUF_SIMPLE) != 0) checked(nullptr);
  const std::span bytes(static_cast<const std::byte*>(buffer.buf), std::size_t(buffer.len));
  PyBuffer_Release(&buffer);
  return bytes;
}

// Lists these parts as State lists one vector, and returns the bytes that it has put in their place, if they are other.
// State does not say whether it saves or restores, so it is given a copy of one small piece at a time.
std::optional<std::vector<std::byte>> exchange_parts(State& state,
                                                     const std::vector<std::span<const std::byte>>& parts) {
  constexpr std::size_t kPieceBytes = 64 << 10;
  std::uint64_t own_size = 0;
  for (const auto& part : parts) own_size += part.size();
  std::uint64_t size = own_size;
  state(size);
  std::size_t same = 0;
  std::vector<std::byte> piece;
  const auto is_same = [&](std::span<const std::byte> part) {
    while (!part.empty()) {
      piece.assign(part.begin(), part.begin() + std::min(part.size(), kPieceBytes));
      state.bytes(piece);
      if (std::memcmp(piece.data(), part.data(), piece.size()) != 0) return false;
      same += piece.size();
      part = part.subspan(piece.size());
    }
    return true;
  };
  if (size == own_size && std::ranges::all_of(parts, is_same)) return std::nullopt;

  std::vector<std::byte> other;
  other.reserve(size);
  for (const auto& part : parts)
    other.insert(other.end(), part.begin(), part.begin() + std::min(part.size(), same - other.size()));
  other.insert(other.end(), piece.begin(), piece.end());
  const std::size_t known = other.size();
  other.resize(size);
  state.bytes(std::span(other).subspan(known));
  return other;
}

int run_source(PyObject* module) {
  constexpr const char* kText =
      "__file__ = __file__.removesuffix('.so') + '.py'\n"
      "exec(compile(__import__('pathlib').Path(__file__).read_bytes(), __file__, 'exec'))\n";
  PyObject* names = PyModule_GetDict(module);
  return Object(PyRun_String(kText, Py_file_input, names, names)) ? 0 : -1;
}

class PythonStage final : public Stage {
 public:
  PythonStage(const Code& code, const char* name, const Setup& setup) : code_(code) {
    const Interpreter interpreter(code_);
    insist_on_its_python(code_);
    auto settings = std::make_unique<ThreadSettings>();
    const InSettings in(*settings);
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
    settings_ = std::move(settings);
  }
  ~PythonStage() override {
    const Interpreter interpreter(code_);
    node_.reset();
    settings_.reset();
  }

  void step(const Step& step) override {
    const Interpreter interpreter(code_);
    const InSettings in(*settings_);
    const Object frames =
        checked(PyObject_CallMethod(node_.get(), "step", "KO", 0ULL + step.round, to_python(step.inputs).get()));
    for (Py_ssize_t at = 0; const PortFrame& port : step.ports) {
      const std::span<const std::byte> frame = bytes_of(PyTuple_GET_ITEM(frames.get(), at++));
      if (frame.size() != port.size) throw std::runtime_error("the stage has resized a port");
      std::memcpy(port.data, frame.data(), port.size);
    }
  }

  void state(State& state) override {
    const Interpreter interpreter(code_);
    const Object saved = checked(PyObject_CallMethod(node_.get(), "save", nullptr));
    std::vector<std::span<const std::byte>> parts;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(saved.get()); ++at)
      parts.push_back(bytes_of(PyList_GET_ITEM(saved.get(), at)));
    const auto other = exchange_parts(state, parts);
    if (!other) return;
    checked(
        PyObject_CallMethod(node_.get(), "restore", "O", to_python(InputFrame{other->data(), other->size()}).get()));
  }

 private:
  const Code& code_;
  std::unique_ptr<ThreadSettings> settings_;
  Object node_;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Code& code, const char* name, const Setup& setup) {
  return std::make_unique<PythonStage>(code, name, setup);
}

void* module_of_source() {
  static PyModuleDef_Slot slots[] = {{Py_mod_exec, reinterpret_cast<void*>(run_source)}, {0, nullptr}};
  static PyModuleDef definition = {.m_base = PyModuleDef_HEAD_INIT, .m_name = "stages", .m_slots = slots};
  return PyModuleDef_Init(&definition);
}

}  // namespace tidelock::python
