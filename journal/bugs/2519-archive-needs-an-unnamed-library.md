# 2519: An archive needs a library that nothing names

**How it showed.** A plugin linked a shared library. Its archive could not be audited where that was missing.

**Fix.** `export` reads the plugin's dynamic section, without loading it, and refuses until each such library is named with `--without-library`.

**Test.** `tests/system/archives/export_names_a_plugins_library.py`
