// What the command line says to someone who asks for help, or needs it.
#pragma once

#include "cli/command_line.hpp"

namespace tidelock::cli {

// Ends the --help of the program and of its commands with examples.
void add_examples(CLI::App& program);

// Says in one line what is wrong with the arguments, and what was probably meant.
std::string explain_usage(const CLI::App* program, const CLI::Error& error);

}  // namespace tidelock::cli
