<?php
// Usage: php use_client.php phpredis|predis HOST PORT TOKEN SALE [KEY...]
//
// Runs the steps that test_clients.py describes, with the library's default settings.
// With keys, it only claims them in one batch and prints the reply.

[, $library, $host, $port, $token, $sale] = $argv;
$channel = "soldout:$sale";

if ($library === "phpredis") {
    $client = new Redis();
    $client->connect($host, (int) $port);
    $client->auth($token);
    $claimSeat = fn (string $key) => $client->rawCommand("SALE.CLAIM", $sale, $key);
    $claimSeats = fn (array $keys) => $client->rawCommand("SALE.MCLAIM", $sale, ...$keys);
    $runTransaction = function () use ($client, $claimSeat) {
        $client->multi();
        $claimSeat("in-transaction");
        $claimSeat("also-in-transaction");
        $client->exec();
    };
    // In this version, only closing the connection ends a subscription.
    $receiveAlarm = function () use ($client, $channel, $host, $port, $token): void {
        try {
            $client->subscribe([$channel], function ($client, $channel, $message): void {
                echo "$message\n";
                $client->close();
            });
        } catch (RedisException) {
            // The read that follows the callback fails on the closed connection.
        }
        $client->connect($host, (int) $port);
        $client->auth($token);
    };
} else {
    require "Predis/Autoloader.php";
    Predis\Autoloader::register();
    $client = new Predis\Client(["host" => $host, "port" => $port, "password" => $token]);
    $claimSeat = fn (string $key) => $client->executeRaw(["SALE.CLAIM", $sale, $key]);
    $claimSeats = fn (array $keys) => $client->executeRaw(["SALE.MCLAIM", $sale, ...$keys]);
    $runTransaction = fn () => $client->transaction()->executeCommand(
        Predis\Command\RawCommand::create("SALE.CLAIM", $sale, "in-transaction")
    )->execute();
    $receiveAlarm = function () use ($client, $channel): void {
        $subscription = $client->pubSubLoop(["subscribe" => $channel]);
        foreach ($subscription as $message) {
            if ($message->kind === "message") {
                echo "$message->payload\n";
                $subscription->stop();
            }
        }
    };
}

function printSeat(mixed $seat): void
{
    echo $seat ?: "null", "\n";
}

if (count($argv) > 6) {
    exit(json_encode($claimSeats(array_slice($argv, 6))));
}
printSeat($claimSeat("a"));
try {
    $runTransaction();
    echo "no exception\n";
} catch (Exception) {
    echo "refused\n";
}
printSeat($claimSeat("b"));
printSeat($claimSeat("c"));
$receiveAlarm();
printSeat($claimSeat("a"));
