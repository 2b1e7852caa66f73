#include "protocol/storage/root_commands.h"

#include "protocol/storage/convert_fields.h"
#include "protocol/storage/legacy/root_commands.h"

namespace tallytree::root_format {

Bytes encode_command(const Command& command) {
  const auto tag = static_cast<std::uint8_t>(kFirstCommandTag + command.index());
  return std::visit([tag](const auto& alternative) { return encode(tag, alternative); }, command);
}

Command decode_command(ByteView entry, Bytes& storage) {
  Decoder decoder(entry);
  const std::size_t tag = decoder.read<std::uint8_t>();
  if (tag < kFirstCommandTag) {
    return convert_legacy_command(entry, storage);
  }
  if (tag - kFirstCommandTag >= std::variant_size_v<Command>) {
    throw DecodeError("root log entry has the unknown tag " + std::to_string(tag));
  }
  return boost::mp11::mp_with_index<std::variant_size_v<Command>>(
      tag - kFirstCommandTag, [&decoder](auto index) -> Command {
        return decode_extensible<std::variant_alternative_t<index, Command>>(
            decoder.get_remainder());
      });
}

}  // namespace tallytree::root_format
