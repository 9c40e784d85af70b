# 2518: An unknown placeholder turns the standby off

**How it showed.** `correlator --source 'tidelock receive --listen {adress}'` wrote the braces into the graph. That is no multicast group, so there was no standby, and `check` passed it.

**Cause.** Whatever was not known was left for the shell.

**Fix.** A name in braces that is neither known nor follows a `$` is refused (`radio/correlator/source_template.cpp`). Braces that are meant for the shell get spaces inside.

**Test.** `ItsColumnsFillInASourcesCommand`, in `radio/tests/unit/layout_file_test.cpp`.
