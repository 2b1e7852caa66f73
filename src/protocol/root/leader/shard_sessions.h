#pragma once

#include <array>
#include <optional>

#include "protocol/tree/downlink.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

// The root leader's session with the current leader of each shard.
class ShardSessions {
 public:
  explicit ShardSessions(Downlink& links) : links_(links) {}

  // Returns false, with no change, if a connected leader of a later term has the session.
  bool start_session(std::uint8_t shard, LinkKey link, raft::Term shard_term) {
    std::optional<Session>& session = sessions_.at(shard);
    if (session && links_.is_connected(session->link) && session->shard_term > shard_term) {
      return false;
    }
    if (session && session->link != link) {
      send_message(shard, SessionEnd{shard_term});
    }
    session = {link, shard_term};
    return true;
  }

  [[nodiscard]] bool has_session(std::uint8_t shard, LinkKey link) const {
    const std::optional<Session>& session = sessions_.at(shard);
    return session && session->link == link;
  }

  [[nodiscard]] bool has_leader(std::uint8_t shard) const {
    const std::optional<Session>& session = sessions_.at(shard);
    return session && links_.is_connected(session->link);
  }

  // Discards `message` if the shard has no session; the next JoinReply makes up for it.
  template <class Message>
  void send_message(std::uint8_t shard, const Message& message) {
    if (has_leader(shard)) {
      append_alternative<RootMessage>(links_.get_outgoing_messages(sessions_[shard]->link),
                                      message);
    }
  }

  template <class Message>
  void broadcast_message(const Message& message) {
    for (std::size_t shard = 0; shard < sessions_.size(); ++shard) {
      send_message(static_cast<std::uint8_t>(shard), message);
    }
  }

 private:
  struct Session {
    LinkKey link = 0;
    raft::Term shard_term = 0;
  };

  Downlink& links_;
  std::array<std::optional<Session>, kMaxShardCount> sessions_;
};

}  // namespace tallytree
