// Values of any size in etcd, named by their hash. A graph goes to the machines this way, plugins and all.
#pragma once

#include "core/fields.hpp"
#include "core/loop.hpp"
#include "core/store.hpp"
#include "graph/graph.hpp"

namespace tidelock {

struct BlobName {
  std::string sha256;
  std::uint64_t size = 0;
  TL_FIELDS(sha256, size)
  bool operator==(const BlobName&) const = default;
};

// Compressed, since every machine fetches it, and a large graph is mostly repetition.
Buffer to_blob(const Graph& graph);
Graph graph_in(const Buffer& blob);  // Throws Malformed.
// Does that off the loop. `done` gets null unless it is the blob of that name.
void load_blob(Loop& loop, const BlobName& name, Buffer blob, std::function<void(std::shared_ptr<const Graph>)> done);

inline std::string blob_prefix(const BlobName& name) { return "blobs/" + name.sha256 + "/"; }
// Chunks are written in order and removed together, so an upload that has finished lacks the first if it lacks any.
inline std::string first_key_of(const BlobName& name) { return blob_prefix(name) + "0"; }

// Whether etcd has it, or nothing if there was no answer.
void find_blob(Store& store, const BlobName& name, std::function<void(std::optional<bool>)> done);

// Whether those keys and values make it up.
bool is_whole(const BlobName& name, const std::map<std::string, Buffer>& chunks);

// Keeps trying until it is done or destroyed.
class BlobUpload {
 public:
  BlobUpload(Loop& loop, Store& store, Buffer blob, std::function<void(BlobName)> done);

 private:
  void put_from(std::size_t offset);

  Loop& loop_;
  Store& store_;
  Buffer blob_;
  BlobName name_;
  std::function<void(BlobName)> done_;
  Lifetime life_;
};

// Holds the graph that was last asked for.
class GraphCache {
 public:
  GraphCache(Loop& loop, Store& store, Task on_loaded) : loop_(loop), store_(store), on_loaded_(std::move(on_loaded)) {}
  // Null until it has been fetched.
  std::shared_ptr<const Graph> get(const BlobName& name);
  const Buffer& blob() const { return blob_; }  // Once it has.
  // Whether etcd has for some time failed to give it.
  bool stuck() const { return failing_since_ && loop_.now() - *failing_since_ > 3s; }

 private:
  void get_next();

  Loop& loop_;
  Store& store_;
  Task on_loaded_;
  BlobName name_;
  Buffers chunks_;
  Buffer blob_;
  std::shared_ptr<const Graph> graph_;
  std::optional<Time> failing_since_;
  Lifetime life_;
};

}  // namespace tidelock
