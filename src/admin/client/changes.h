// Requests that change a sale, a tour or a key. An attempt without a definite answer can still take
// effect after a later attempt, so these functions fence it or report that the outcome is unknown.
// Like ClusterClient::call_api, they return the parsed body, and throw std::runtime_error on a
// failure.
#pragma once

#include "admin/client/cluster_client.h"

namespace tallytree {

// Sends a creation, edit or control of a "sale" or a "tour". Every attempt names the version that
// it had before the first, so at most one changes it, and none after a success.
boost::json::value change_resource(const ClusterClient& client, const std::string& kind,
                                   const std::string& name, HttpRequest request);
// Sends a claim, confirmation, release or void, whose success is final.
boost::json::value change_key(const ClusterClient& client, const HttpRequest& request);

}  // namespace tallytree
