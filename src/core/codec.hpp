// Structs to bytes and back, as MessagePack. A struct takes part by listing its members with TL_FIELDS. If some
// values of them make no sense, its check() throws Malformed, and is called whenever it is decoded.
#pragma once

#include <msgpack.hpp>
#include <variant>

#include "core/buffer.hpp"
#include "core/fields.hpp"

namespace tidelock {

template <class T>
concept HasFields = requires(T value) {
  value.fields();
};

template <class T>
Buffer encode(const T& value) {
  struct Sink {
    std::string text;
    void write(const char* data, std::size_t size) { text.append(data, size); }
  } sink;
  msgpack::pack(sink, value);
  return Buffer(std::move(sink.text));
}

// Throws Malformed if the bytes are not MessagePack. Memory stays in proportion to their size.
msgpack::object_handle unpack(const Buffer& bytes);

// Throws Malformed.
template <class T>
T decode(const Buffer& bytes) {
  T value{};
  try {
    unpack(bytes)->convert(value);
  } catch (const msgpack::type_error&) {
    throw Malformed("a field has the wrong type");
  }
  return value;
}

}  // namespace tidelock

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <class T>
  struct pack<T, std::enable_if_t<tidelock::HasFields<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
      return out.pack(value.fields());
    }
  };
  template <class T>
  struct convert<T, std::enable_if_t<tidelock::HasFields<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      auto fields = value.fields();
      if (!convert_earlier(in, value)) in.convert(fields);
      if constexpr (requires { value.check(); }) value.check();
      return in;
    }

    static bool convert_earlier(const msgpack::object& in, T& value) {
      if constexpr (requires { value.earlier_fields(); }) {
        auto fields = value.earlier_fields();
        constexpr std::size_t kCount = std::tuple_size_v<decltype(fields)>;
        static_assert(kCount != std::tuple_size_v<decltype(value.fields())>);
        if (in.type != type::ARRAY || in.via.array.size != kCount) return false;
        in.convert(fields);
        if constexpr (requires { value.fill_in(); }) value.fill_in();
        return true;
      }
      return false;
    }
  };

  template <class T>
  struct pack<T, std::enable_if_t<std::is_enum_v<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, T value) const {
      return out.pack(static_cast<std::underlying_type_t<T>>(value));
    }
  };
  template <class T>
  struct convert<T, std::enable_if_t<std::is_enum_v<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      return value = static_cast<T>(in.as<std::underlying_type_t<T>>()), in;
    }
  };

  template <>
  struct pack<tidelock::Buffer> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const tidelock::Buffer& value) const {
      return out.pack(value.text());
    }
  };
  template <>
  struct convert<tidelock::Buffer> {
    const msgpack::object& operator()(const msgpack::object& in, tidelock::Buffer& value) const {
      return value = tidelock::Buffer(in.as<std::string>()), in;
    }
  };

  // A variant is its index, then its value.
  template <class... Ts>
  struct pack<std::variant<Ts...>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const std::variant<Ts...>& value) const {
      out.pack_array(2).pack(value.index());
      std::visit([&](const auto& held) { out.pack(held); }, value);
      return out;
    }
  };
  template <class... Ts>
  struct convert<std::variant<Ts...>> {
    const msgpack::object& operator()(const msgpack::object& in, std::variant<Ts...>& value) const {
      if (in.type != type::ARRAY || in.via.array.size != 2) throw type_error();
      auto index = in.via.array.ptr[0].as<std::size_t>();
      if (!((index-- == 0 && (value.template emplace<Ts>(in.via.array.ptr[1].as<Ts>()), true)) || ...)) {
        throw type_error();
      }
      return in;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
