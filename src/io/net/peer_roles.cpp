#include "io/net/peer_roles.h"

namespace tallytree::net {

bool is_dial_allowed(NodeId dialer, NodeId listener) {
  switch (dialer.role) {
    case Role::kGateway:
    case Role::kCombiner:
      return listener.role != Role::kGateway;
    case Role::kShard:
      return listener.role == Role::kRoot || is_same_group(listener, dialer);
    case Role::kRoot:
      return listener.role == Role::kRoot;
  }
  return false;
}

}  // namespace tallytree::net
