// Usage: use_client redigo|go-redis HOST PORT TOKEN SALE [KEY...]
//
// Runs the steps that test_clients.py describes, with the library's default settings.
// With keys, it only claims them in one batch and prints the reply.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"

	redigo "github.com/gomodule/redigo/redis"
	goredis "gopkg.in/redis.v5"
)

type client interface {
	// Returns nil if the sale is sold out.
	claimSeat(sale, key string) any
	claimSeats(arguments ...any) any
	runTransaction(sale, key string) error
	receiveAlarm(channel string) string
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type redigoClient struct{ pool *redigo.Pool }

func newRedigoClient(address, token string) client {
	isDialed := false
	dial := func() (redigo.Conn, error) {
		if isDialed {
			log.Fatal("the pool discarded its connection instead of reusing it")
		}
		isDialed = true
		return redigo.Dial("tcp", address, redigo.DialPassword(token))
	}
	return redigoClient{&redigo.Pool{MaxIdle: 1, Dial: dial}}
}

func (c redigoClient) claimSeat(sale, key string) any {
	connection := c.pool.Get()
	defer connection.Close()
	seat, err := connection.Do("SALE.CLAIM", sale, key)
	checkError(err)
	return seat
}

func (c redigoClient) claimSeats(arguments ...any) any {
	elements, err := redigo.Values(c.pool.Get().Do("SALE.MCLAIM", arguments...))
	checkError(err)
	for index, element := range elements {
		if text, err := redigo.String(element, nil); err == nil {
			elements[index] = text
		}
	}
	return elements
}

func (c redigoClient) runTransaction(sale, key string) error {
	connection := c.pool.Get()
	defer connection.Close()
	checkError(connection.Send("MULTI"))
	checkError(connection.Send("SALE.CLAIM", sale, key))
	_, err := redigo.Ints(connection.Do("EXEC"))
	return err
}

// Close sends UNSUBSCRIBE, PUNSUBSCRIBE and ECHO, and returns the connection to the pool.
func (c redigoClient) receiveAlarm(channel string) string {
	subscription := redigo.PubSubConn{Conn: c.pool.Get()}
	defer subscription.Close()
	checkError(subscription.Subscribe(channel))
	for {
		switch reply := subscription.Receive().(type) {
		case redigo.Message:
			return string(reply.Data)
		case error:
			log.Fatal(reply)
		}
	}
}

type goRedisClient struct{ client *goredis.Client }

func (c goRedisClient) claimSeat(sale, key string) any {
	command := goredis.NewCmd("SALE.CLAIM", sale, key)
	if err := c.client.Process(command); err != goredis.Nil {
		checkError(err)
	}
	return command.Val()
}

func (c goRedisClient) claimSeats(arguments ...any) any {
	command := goredis.NewCmd(append([]any{"SALE.MCLAIM"}, arguments...)...)
	checkError(c.client.Process(command))
	return command.Val()
}

func (c goRedisClient) runTransaction(sale, key string) error {
	_, err := c.client.TxPipelined(func(pipeline *goredis.Pipeline) error {
		return pipeline.Process(goredis.NewCmd("SALE.CLAIM", sale, key))
	})
	return err
}

func (c goRedisClient) receiveAlarm(channel string) string {
	subscription, err := c.client.Subscribe(channel)
	checkError(err)
	defer subscription.Close()
	message, err := subscription.ReceiveMessage()
	checkError(err)
	checkError(subscription.Unsubscribe())
	// Without a pattern, the confirmation has a null name, which this version cannot parse.
	checkError(subscription.PUnsubscribe("*"))
	for _, expectedKind := range []string{"unsubscribe", "punsubscribe"} {
		reply, err := subscription.Receive()
		checkError(err)
		if kind := reply.(*goredis.Subscription).Kind; kind != expectedKind {
			log.Fatalf("confirmation is %q, expected %q", kind, expectedKind)
		}
	}
	return message.Payload
}

func main() {
	address, token, sale := net.JoinHostPort(os.Args[2], os.Args[3]), os.Args[4], os.Args[5]
	var library client
	if os.Args[1] == "redigo" {
		library = newRedigoClient(address, token)
	} else {
		library = goRedisClient{goredis.NewClient(&goredis.Options{Addr: address, Password: token})}
	}
	if len(os.Args) > 6 {
		var arguments []any
		for _, argument := range os.Args[5:] {
			arguments = append(arguments, argument)
		}
		checkError(json.NewEncoder(os.Stdout).Encode(library.claimSeats(arguments...)))
		return
	}
	printSeat := func(key string) {
		if seat := library.claimSeat(sale, key); seat != nil {
			fmt.Println(seat)
		} else {
			fmt.Println("null")
		}
	}
	printSeat("a")
	if library.runTransaction(sale, "in-transaction") != nil {
		fmt.Println("refused")
	}
	printSeat("b")
	printSeat("c")
	fmt.Println(library.receiveAlarm("soldout:" + sale))
	printSeat("a")
}
