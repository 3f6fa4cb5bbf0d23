// Credentials::certify: a private authority, and one certificate that all nodes share.

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/text.h"
#include "io/posix.h"
#include "io/real/credentials.h"

namespace chunkwise {
namespace {

constexpr int kValidDays = 3650;
// Go's TLS, and so Prometheus, takes 64 KiB for it and its authority's. OpenSSL takes 100.
constexpr int kMostCertificateBytes = 60 << 10;

template <class T, auto kFree>
using Owned = std::unique_ptr<T, decltype([](T* pointer) { kFree(pointer); })>;
using Certificate = Owned<X509, X509_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Buffer = Owned<BIO, BIO_free>;

struct Identity {
  Certificate certificate;
  PrivateKey key;
};

void require(bool success) {
  if (success) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw Error(ErrorCode::kInvalidInput, "cannot make a certificate: {}",
              reason != nullptr ? reason : "OpenSSL gave no reason");
}

using Extensions = std::vector<std::pair<int, std::string>>;

// Signs it with its own key if there is no `issuer`.
Identity issue(const char* name, Extensions extensions, const Identity* issuer) {
  Identity identity{Certificate(X509_new()), PrivateKey(EVP_EC_gen("P-256"))};
  require(identity.certificate && identity.key);
  X509* certificate = identity.certificate.get();
  const Identity& signer = issuer != nullptr ? *issuer : identity;

  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), secure_random_number() | 1);
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_set_pubkey(certificate, identity.key.get());

  X509V3_CTX context;
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    require(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  require(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);
  return identity;
}

// Either may be null.
void write_pem(const posix::Path& path, const X509* certificate, const EVP_PKEY* key) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  require(certificate == nullptr || PEM_write_bio_X509(buffer.get(), certificate) == 1);
  require(key == nullptr ||
          PEM_write_bio_PrivateKey(buffer.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &text));
  posix::replace_file(path, {text, size});
}

Buffer open_pem(const posix::Path& path) {
  Buffer file(BIO_new_file(path.c_str(), "r"));
  if (!file) posix::fail("open", path);
  return file;
}

// The key and the name stay, so the old and the new certificate each vouch for what the other does.
void renew_if_due(const Identity& authority, const posix::Path& path) {
  X509* certificate = authority.certificate.get();
  int days_left = 0;
  require(ASN1_TIME_diff(&days_left, nullptr, nullptr, X509_get0_notAfter(certificate)) == 1);
  if (days_left >= kValidDays - 1 || X509_self_signed(certificate, 1) != 1) return;
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), secure_random_number() | 1);
  require(X509_sign(certificate, authority.key.get(), EVP_sha256()) > 0);
  write_pem(path, certificate, nullptr);
}

Identity authority_in(const posix::Path& folder) {
  if (!exists(folder / "ca.pem")) {
    const Identity authority = issue("Chunkwise cluster authority",
                                     {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                      {NID_key_usage, "critical,keyCertSign"}},
                                     nullptr);
    write_pem(folder / "ca.key", nullptr, authority.key.get());
    write_pem(folder / "ca.pem", authority.certificate.get(), nullptr);
  }
  Identity authority{
      Certificate(PEM_read_bio_X509(open_pem(folder / "ca.pem").get(), nullptr, nullptr, nullptr)),
      PrivateKey(
          PEM_read_bio_PrivateKey(open_pem(folder / "ca.key").get(), nullptr, nullptr, nullptr))};
  require(authority.certificate && authority.key);
  renew_if_due(authority, folder / "ca.pem");
  return authority;
}

// Those that the certificate in this file names, if there is one.
std::set<std::string> hosts_in(const posix::Path& path) {
  std::set<std::string> hosts;
  if (!exists(path)) return hosts;
  const Certificate certificate(PEM_read_bio_X509(open_pem(path).get(), nullptr, nullptr, nullptr));
  if (!certificate) return hosts;
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate.get(), NID_subject_alt_name, nullptr, nullptr)));
  STACK_OF(CONF_VALUE)* const values = i2v_GENERAL_NAMES(nullptr, names.get(), nullptr);
  for (int i = 0; i < sk_CONF_VALUE_num(values); ++i) {
    const CONF_VALUE& value = *sk_CONF_VALUE_value(values, i);
    if (among(value.name, {"DNS", "IP Address"})) hosts.insert(value.value);
  }
  sk_CONF_VALUE_pop_free(values, X509V3_conf_free);
  return hosts;
}

std::string alternative_names(std::set<std::string> hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1";
  hosts.erase("localhost");
  hosts.erase("127.0.0.1");
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> number(a2i_IPADDRESS(host.c_str()));
    names += fmt::format(",{}:{}", number ? "IP" : "DNS", host);
  }
  return names;
}

}  // namespace

void Credentials::certify(const Path& folder, const std::vector<std::string>& hosts) {
  const Identity authority = authority_in(folder);
  std::set<std::string> all_hosts = hosts_in(folder / "node.pem");
  all_hosts.insert(hosts.begin(), hosts.end());
  const Identity node = issue("Chunkwise node",
                              {{NID_basic_constraints, "critical,CA:FALSE"},
                               {NID_key_usage, "critical,digitalSignature"},
                               {NID_ext_key_usage, "serverAuth,clientAuth"},
                               {NID_subject_alt_name, alternative_names(all_hosts)}},
                              &authority);
  if (const int bytes = i2d_X509(node.certificate.get(), nullptr); bytes > kMostCertificateBytes) {
    throw Error(ErrorCode::kInvalidInput,
                "a certificate for these {} hosts would have {} KiB, and clients accept {}; name a "
                "whole domain, as in --host '*.db.example.com'",
                all_hosts.size(), bytes >> 10, kMostCertificateBytes >> 10);
  }
  write_pem(folder / "node.pem", node.certificate.get(), node.key.get());
}

}  // namespace chunkwise
