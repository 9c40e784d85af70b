#pragma once

#include <tuple>

// Lists the members that core/codec.hpp encodes, in order. Add new ones at the end.
#define TL_FIELDS(...)                            \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

// Those that a struct had in folders of format 3 and records of format 5, unless the others are at its end and their
// defaults do. Their number tells the two apart. Its fill_in(), if it has one, is then called to set the others.
#define TL_EARLIER_FIELDS(...) \
  auto earlier_fields() { return std::tie(__VA_ARGS__); }
