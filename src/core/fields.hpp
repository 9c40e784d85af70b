#pragma once

#include <tuple>

// Lists the members that core/codec.hpp encodes, in order. Add new ones at the end.
// They are templates of no arguments, so that only files which use them pay for the tuples.
#define TL_FIELDS(...)                     \
  template <class... None>                 \
  auto fields(None&... none) {             \
    return std::tie(__VA_ARGS__, none...); \
  }                                        \
  template <class... None>                 \
  auto fields(None&... none) const {       \
    return std::tie(__VA_ARGS__, none...); \
  }

// Those that a struct had in folders of format 3 and records of format 5, unless the others are at its end and their
// defaults do. Their number tells the two apart. Its fill_in(), if it has one, is then called to set the others.
#define TL_EARLIER_FIELDS(...)             \
  template <class... None>                 \
  auto earlier_fields(None&... none) {     \
    return std::tie(__VA_ARGS__, none...); \
  }
