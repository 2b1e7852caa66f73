#pragma once

#include "server/http/server.h"

namespace tallytree {

// Registers GET /v1/changes.
void add_change_routes(http::Server& server);

}  // namespace tallytree
