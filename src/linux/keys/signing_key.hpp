// The Ed25519 keys that archives are signed with. They belong to people, and not to a cluster: an archive outlives its
// cluster, and every agent holds that one's key. The files are PEM, so `openssl` makes and checks the same.
#pragma once

#include <filesystem>

#include "archive/archive.hpp"
#include "linux/keys/public_key.hpp"

namespace tidelock {

class SigningKey {
 public:
  static SigningKey fresh();
  // This user's own if `file` is empty, which is made when it is first needed. Throws BadInput or Failure.
  static SigningKey load(const std::filesystem::path& file);

  std::string pem() const;
  std::string public_pem() const;
  archive::Signer signer() const;
  // For notes that only this key's holder will read, and that nobody else must be able to write.
  std::string tag(std::string_view text) const;

 private:
  explicit SigningKey(const Digest& secret) : secret_(secret) {}

  Digest secret_;
};

// Where this user's keys are.
std::filesystem::path user_folder();

// In the public keys of these files. With none, in this user's own key and those in the folder `trusted` beside it.
// Throws BadInput.
archive::Trust trust_in(const std::vector<std::string>& files);
// The same, but a child process reads the user's own key, so that no trace of the secret stays in this one's memory.
// Only for a process with one thread.
archive::Trust trust_without_secret(const std::vector<std::string>& files);

}  // namespace tidelock
