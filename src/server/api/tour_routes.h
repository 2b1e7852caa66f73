#pragma once

#include "server/api/event_hub.h"
#include "server/http/server.h"

namespace tallytree {

// Adds the routes that read, create, edit and control tours. The arguments must outlive `server`'s
// last request.
void add_tour_routes(http::Server& server, ClientServer& clients, EventHub& events);

}  // namespace tallytree
