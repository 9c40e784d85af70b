// Runs a stage that is written in Python. `tidelock.build_plugin("stages.py")` includes this; see docs/python.md.
//
// The plugin carries the text of the stages' file, and of stages.py beside this, which does all but pass bytes. So a
// machine needs Python and the packages that the file imports, and nothing of ours.
#pragma once

#include <tidelock/stage.hpp>

namespace tidelock::python {

struct Code {
  const char* program;  // The Python that it was built for, whose packages it uses.
  const char* prefix;   // Its sys.prefix.
  const char* support;
  const char* file_name;
  const char* text;
};

// It is compiled with the package, since that takes longer than all the rest of a plugin.
std::unique_ptr<Stage> make_stage(const Code& code, const char* name, const Setup& setup);

void* module_of_source();

}  // namespace tidelock::python

// `import own` prefers the plugin own.so to the own.py beside it. So the plugin is a module too, which runs that file.
#define TIDELOCK_PYTHON_MODULE(name) \
  extern "C" [[gnu::visibility("default")]] void* PyInit_##name() { return ::tidelock::python::module_of_source(); }
