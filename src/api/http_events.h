#pragma once

#include "api/event_hub.h"
#include "gateway/client_port.h"
#include "http/connection.h"

namespace tallytree {

// Serves GET /v1/sales/{sale}/events. `port` and `events` must outlive the request.
void serve_event_stream(const http::Request& request, http::Connection& connection,
                        const ClientPort& port, EventHub& events);

}  // namespace tallytree
