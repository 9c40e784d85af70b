#pragma once

#include <tuple>

// Lists the members that core/codec.hpp encodes, in order. Add new ones at the end.
#define TL_FIELDS(...)                            \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }
