-- KEYS[1]: the sale's hash of key to seat. KEYS[2]: its capacity. ARGV: the keys of the claims.
-- Returns each key's seat, or 0 for sold out. The batch takes one HMGET and one HSET.
local capacity = tonumber(server.call('GET', KEYS[2]))
local granted = server.call('HLEN', KEYS[1])
local keys = ARGV
local seats = server.call('HMGET', KEYS[1], unpack(keys))
local new_seats, fields, field_count = {}, {}, 0
for index = 1, #keys do
  local key = keys[index]
  local seat = seats[index]
  if seat then
    seat = tonumber(seat)
  else
    seat = new_seats[key]
  end
  if not seat and granted < capacity then
    granted = granted + 1
    seat = granted
    new_seats[key] = seat
    fields[field_count + 1] = key
    fields[field_count + 2] = seat
    field_count = field_count + 2
  end
  seats[index] = seat or 0
end
if field_count > 0 then
  server.call('HSET', KEYS[1], unpack(fields))
end
return seats
