#include "io/net/aes_gcm.h"

#include <sodium.h>

#include "base/invariant.h"

#ifdef TALLYTREE_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace tallytree::net {

AesGcm::~AesGcm() { sodium_memzero(key_schedule_.data(), key_schedule_.size()); }

#ifdef TALLYTREE_HAS_IPSEC_MB

namespace {

struct Functions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

// The library's manager selects the functions for this CPU. They do not use its 200 KiB of state.
Functions select_functions() {
  Functions functions;
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) {
    return functions;
  }
  if (IMB_MGR* manager = alloc_mb_mgr(0)) {
    // init_mb_mgr_auto reads only CPUID. __builtin_cpu_supports also checks that the operating
    // system has enabled the registers.
    if (__builtin_cpu_supports("avx512f") ||
        (__builtin_cpu_supports("avx") && (imb_get_feature_flags() & IMB_FEATURE_AVX512F) == 0)) {
      init_mb_mgr_auto(manager, nullptr);
    } else {
      init_mb_mgr_sse(manager);
    }
    if (imb_get_errno(manager) == 0) {
      functions = {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
    }
    free_mb_mgr(manager);
  }
  return functions;
}

const Functions& find_functions() {
  static const Functions kFunctions = select_functions();
  return kFunctions;
}

const Functions& get_functions() {
  const Functions& functions = find_functions();
  TALLYTREE_ASSERT(functions.expand_key != nullptr && functions.encrypt != nullptr &&
                   functions.decrypt != nullptr);
  return functions;
}

const std::uint8_t* get_octets(ByteView bytes) {
  return reinterpret_cast<const std::uint8_t*>(bytes.data());
}

}  // namespace

bool AesGcm::is_available() { return find_functions().encrypt != nullptr; }

void AesGcm::set_key(std::span<const std::uint8_t, kKeySize> key) {
  static_assert(sizeof(gcm_key_data) <= sizeof(key_schedule_));
  get_functions().expand_key(key.data(), reinterpret_cast<gcm_key_data*>(key_schedule_.data()));
}

void AesGcm::encrypt_in_place(const Nonce& nonce, ByteView associated_data,
                              std::span<char> message) const {
  TALLYTREE_ASSERT(message.size() >= kTagSize);
  const std::size_t size = message.size() - kTagSize;
  auto* data = reinterpret_cast<std::uint8_t*>(message.data());
  gcm_context_data context{};
  get_functions().encrypt(reinterpret_cast<const gcm_key_data*>(key_schedule_.data()), &context,
                          data, data, size, nonce.data(), get_octets(associated_data),
                          associated_data.size(), data + size, kTagSize);
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView message,
                             char* plaintext) const {
  TALLYTREE_ASSERT(message.size() >= kTagSize && plaintext != nullptr);
  const std::size_t size = message.size() - kTagSize;
  gcm_context_data context{};
  std::array<std::uint8_t, kTagSize> tag{};
  get_functions().decrypt(reinterpret_cast<const gcm_key_data*>(key_schedule_.data()), &context,
                          reinterpret_cast<std::uint8_t*>(plaintext), get_octets(message), size,
                          nonce.data(), get_octets(associated_data), associated_data.size(),
                          tag.data(), kTagSize);
  return crypto_verify_16(tag.data(), get_octets(message) + size) == 0;
}

#else

bool AesGcm::is_available() { return false; }

void AesGcm::set_key(std::span<const std::uint8_t, kKeySize> /*key*/) {
  TALLYTREE_ASSERT(is_available());
}

void AesGcm::encrypt_in_place(const Nonce& /*nonce*/, ByteView /*associated_data*/,
                              std::span<char> /*message*/) const {
  TALLYTREE_ASSERT(is_available());
}

bool AesGcm::decrypt_message(const Nonce& /*nonce*/, ByteView /*associated_data*/,
                             ByteView /*message*/, char* /*plaintext*/) const {
  return false;
}

#endif

}  // namespace tallytree::net
