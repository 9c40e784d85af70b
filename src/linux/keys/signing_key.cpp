#include "linux/keys/signing_key.hpp"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <pwd.h>
#include <sys/wait.h>

#include <fstream>

#include "core/checksum.hpp"
#include "linux/keys/cluster_key.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;
using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Stream = std::unique_ptr<BIO, decltype(&BIO_free)>;

enum class Half { secret, open };

constexpr std::size_t kMaxPemBytes = 4 * kKiB;

std::string to_pem(Half half, const Digest& raw) {
  const auto make = half == Half::secret ? EVP_PKEY_new_raw_private_key : EVP_PKEY_new_raw_public_key;
  const Key key(make(EVP_PKEY_ED25519, nullptr, as_uchars(raw.data()), raw.size()), EVP_PKEY_free);
  const Stream out(BIO_new(BIO_s_mem()), BIO_free);
  TL_ASSERT(half == Half::secret ? PEM_write_bio_PrivateKey(out.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr)
                                 : PEM_write_bio_PUBKEY(out.get(), key.get()));
  std::string text(kMaxPemBytes, '\0');
  text.resize(BIO_read(out.get(), text.data(), static_cast<int>(text.size())));
  return text;
}

// A secret key that has a passphrase asks for it on the terminal.
std::optional<Digest> from_pem(Half half, std::string_view text) {
  if (text.empty()) return std::nullopt;
  const Stream in(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  const auto read = half == Half::secret ? PEM_read_bio_PrivateKey : PEM_read_bio_PUBKEY;
  pem_password_cb* const refuse = [](char*, int, int, void*) { return -1; };
  const Key key(read(in.get(), nullptr, half == Half::secret ? nullptr : refuse, nullptr), EVP_PKEY_free);
  const auto get = half == Half::secret ? EVP_PKEY_get_raw_private_key : EVP_PKEY_get_raw_public_key;
  Digest raw{};
  std::size_t size = raw.size();
  const bool sound =
      key && EVP_PKEY_is_a(key.get(), "ED25519") == 1 && get(key.get(), as_uchars(raw.data()), &size) == 1;
  return sound ? std::optional(raw) : std::nullopt;
}

Digest load_half(Half half, const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw BadInput(fmt::format("{}: cannot read the key: {}", path.string(), error_text()));
  std::string text(kMaxPemBytes, '\0');
  text.resize(file.read(text.data(), kMaxPemBytes).gcount());
  if (const auto raw = from_pem(half, text)) return *raw;
  throw BadInput(path.string() + (half == Half::secret
                                      ? " is no signing key; make one with `tidelock key signing`"
                                      : " is no public key; its owner gets it by `tidelock key public`"));
}

fs::path own_key_path() { return user_folder() / "signing.pem"; }

// Of two processes that do this at once, one wins and both use its key.
void make_own_key(const fs::path& path) {
  const std::string action = fmt::format("make a signing key at {}, and no other was given", path.string());
  std::error_code ignored;
  create_directories(path.parent_path(), ignored);
  std::string draft = path.string() + ".XXXXXX";
  const Fd file(or_fail(mkstemp(draft.data()), action));
  write_fully(file.get(), Buffer(SigningKey::fresh().pem()).view());
  const bool made = fsync(file.get()) == 0 && (link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST);
  unlink(draft.c_str());
  or_fail(made ? fsync(Fd(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC)).get()) : -1, action);
}

Digest own_public_key() { return ed25519::public_key(load_half(Half::secret, own_key_path())); }

// The child answers with the key as PEM, or with why it cannot.
Digest own_public_key_from_child() {
  Pipe pipe = make_pipe();
  const pid_t child = or_fail(fork(), "start a process");
  if (child == 0) {
    std::string answer;
    try {
      answer = to_pem(Half::open, own_public_key());
    } catch (const std::exception& error) {
      answer = error.what();
    }
    _exit(write(pipe.writing.get(), answer.data(), std::min(answer.size(), kMaxPemBytes)) < 0 ? 1 : 0);
  }
  pipe.writing = {};
  std::string answer(kMaxPemBytes, '\0');
  answer.resize(std::max<ssize_t>(0, TEMP_FAILURE_RETRY(read(pipe.reading.get(), answer.data(), answer.size()))));
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  if (const auto key = from_pem(Half::open, answer)) return *key;
  throw BadInput(answer.empty() ? "cannot read " + own_key_path().string() : answer);
}

std::vector<Digest> users_keys(Digest (*own_key)()) {
  std::vector<Digest> keys;
  std::error_code ignored;
  if (exists(own_key_path(), ignored)) keys.push_back(own_key());
  for (const auto& file : fs::directory_iterator(user_folder() / "trusted", ignored)) {
    keys.push_back(load_half(Half::open, file.path()));
  }
  return keys;
}

// The archive's own copy of the key only chooses among the trusted ones, and makes for a better refusal.
void check_signature(const std::vector<Digest>& trusted, const archive::Files& files, const Buffer& manifest) {
  const Buffer pem = files.read(archive::kSignerPath, 0, kMaxPemBytes);
  const std::optional<Digest> signer = from_pem(Half::open, pem.text());
  const Buffer given = files.read(archive::kSignaturePath, 0, sizeof(Signature) + 1);
  Signature signature{};
  std::ranges::copy(given.slice(0, signature.size()).view(), signature.begin());
  if (!signer || pem.text() != to_pem(Half::open, *signer) || given.size() != signature.size() ||
      !ed25519::verify(*signer, manifest.view(), signature)) {
    throw BadInput(fmt::format("the archive is forged or damaged: {} is not the signature of {} by {}; nothing was run",
                               archive::kSignaturePath, archive::kManifestPath, archive::kSignerPath));
  }
  if (std::ranges::count(trusted, *signer) > 0) return;
  throw BadInput(fmt::format(
      "the archive is signed with a key that you do not trust, so nothing was run; get the public key from whoever "
      "made it, not from the archive, and give it with --trust or put it in {}",
      (user_folder() / "trusted").string()));
}

}  // namespace

fs::path user_folder() {
  if (const char* config = std::getenv("XDG_CONFIG_HOME"); config != nullptr && *config != 0)
    return fs::path(config) / "tidelock";
  const char* home = std::getenv("HOME");
  if (const passwd* user = home == nullptr ? getpwuid(getuid()) : nullptr) home = user->pw_dir;
  return fs::path(home == nullptr ? "/" : home) / ".config/tidelock";
}

SigningKey SigningKey::fresh() { return SigningKey(random_digest()); }

SigningKey SigningKey::load(const fs::path& file) {
  if (std::error_code ignored; file.empty() && !exists(own_key_path(), ignored)) make_own_key(own_key_path());
  return SigningKey(load_half(Half::secret, file.empty() ? own_key_path() : file));
}

std::string SigningKey::pem() const { return to_pem(Half::secret, secret_); }
std::string SigningKey::public_pem() const { return to_pem(Half::open, ed25519::public_key(secret_)); }

archive::Signer SigningKey::signer() const {
  return [key = *this](archive::Files& files, const Buffer& manifest) {
    files.write(archive::kSignerPath, Buffer(key.public_pem()));
    files.write(archive::kSignaturePath, Buffer::copy_of(ed25519::sign(key.secret_, manifest.view())));
  };
}

std::string SigningKey::tag(std::string_view text) const {
  return fmt::format("{:02x}", fmt::join(hmac(secret_, "note", std::as_bytes(std::span(text))), ""));
}

archive::Trust trust_in(const std::vector<std::string>& files) {
  std::vector<Digest> keys = files.empty() ? users_keys(own_public_key) : std::vector<Digest>();
  for (const std::string& file : files) keys.push_back(load_half(Half::open, file));
  return std::bind_front(check_signature, std::move(keys));
}

archive::Trust trust_without_secret(const std::vector<std::string>& files) {
  if (!files.empty()) return trust_in(files);
  return std::bind_front(check_signature, users_keys(own_public_key_from_child));
}

}  // namespace tidelock
