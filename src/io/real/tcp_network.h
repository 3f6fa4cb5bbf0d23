// The real network. A node dials a peer at its first message, and either side then uses that
// connection. Both prove that they know the cluster's secret, inside TLS if the cluster has it.
//
// A connection that has been idle for a while is closed without losing a message: each side sends
// what it still has and then an empty message, and dials afresh for anything later.
//
// One on which nothing is acknowledged is replaced as soon as another can be opened: the trouble
// may be that connection's alone, and once it has ended TCP waits as long again to find out. For
// the node's thread only.
#pragma once

#include <list>

#include "io/real/credentials.h"
#include "io/real/frames.h"
#include "io/sync.h"
#include "io/task_group.h"

namespace chunkwise {

class TcpNetwork final : public Network {
 public:
  // No HTTP request starts with this byte, so nodes and clients can share a port.
  static constexpr char kFirstByte = '\x01';

  TcpNetwork(Reactor& reactor, Address address, const Credentials& credentials, Duration idle_time);

  // Takes a connection that another node has opened.
  void adopt(Stream stream);
  size_t connections() const { return connections_.size(); }
  // After a change of secrets. Those whose peers proved none that is still in force end at once.
  void renew_connections();
  // It is called when a peer proves only the newer of two secrets, before any message passes.
  void on_ended_secret(std::function<void()> listener) { ended_secret_ = std::move(listener); }

  const Address& address() const override { return address_; }
  bool send(const Address& to, Bytes message) override;
  void withdraw(const Address& to, std::string_view beginning) override;
  Duration transfer_time(const Address& peer) const override;
  void set_receiver(Receiver* receiver) override { receiver_ = receiver; }

 private:
  struct Connection {
    Address peer;  // Of an adopted one, empty until the peer has proved itself.
    FrameWriter outgoing;
    Address sender;  // What the peer calls itself. It may have been dialled by another name.
    std::function<bool()> is_proved;  // By the secrets that are in force now.
    std::optional<Stream> stream;
    Signal has_output;
    Signal has_written;
    bool is_open = false;
    bool is_spare =
        false;         // It was dialled beside a stuck one, and has no messages until it is open.
    bool used = true;  // Since it was last looked at.
    bool retired = false;
    bool said_goodbye = false;
    bool heard_goodbye = false;
    TaskGroup tasks{Priority::kUrgent};
  };
  struct Transfers {
    Duration total{};
    Time counted_until;
  };
  using Handle = std::list<Connection>::iterator;

  Handle add_connection(const Address& peer);
  Task<> close_on_failure(Handle connection, Task<> work);
  Task<> open(Connection& connection);
  Task<Address> shake_hands(Connection& connection, bool dialled);
  Task<> receive_forever(Handle connection);
  Task<> send_forever(Connection& connection);
  Task<> replace_when_stuck(Connection& connection);
  void note_transfer(const Address& peer, Time since);
  Task<> retire_when_idle(Connection& connection);
  void retire(Connection& connection);

  Reactor& reactor_;
  Address address_;
  const Credentials& credentials_;
  ClusterId cluster_;
  Duration idle_time_;
  Receiver* receiver_ = nullptr;
  std::function<void()> ended_secret_;
  std::map<Address, Connection*> routes_;
  std::map<Address, Transfers> transfers_;
  std::map<std::string, Time> warned_;  // Of these causes, lately.
  std::list<Connection> connections_;
};

}  // namespace chunkwise
