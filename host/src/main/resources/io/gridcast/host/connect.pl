# Usage: perl connect.pl ADDRESS:PORT/TOKEN COMMAND...
#
# Connects to a separate wormhole, sends the hexadecimal TOKEN, and runs COMMAND with that connection as
# its standard input. It runs before the sandbox, since the firewall admits only root to the host link.
use strict;
use Socket qw(getaddrinfo AI_NUMERICHOST IPPROTO_TCP SOCK_STREAM SOL_SOCKET TCP_NODELAY);

my ($host, $port, $token) = shift =~ m{^(.+):(\d+)/([0-9a-f]{16})$} or die "expected ADDRESS:PORT/TOKEN\n";
my ($error, $address) = getaddrinfo($host, $port, {flags => AI_NUMERICHOST, socktype => SOCK_STREAM});
die "invalid address=$host: $error\n" if $error;
socket(my $connection, $address->{family}, SOCK_STREAM, 0) or die "cannot create a socket: $!\n";
setsockopt($connection, IPPROTO_TCP, TCP_NODELAY, 1) or die "cannot set TCP_NODELAY: $!\n";
connect($connection, $address->{addr}) or die "cannot connect to the wormhole at $host:$port: $!\n";
syswrite($connection, pack('H*', $token)) == 8 or die "cannot send the token: $!\n";
# COMMAND could connect this socket again, as root to the firewall. That drops each SYN with this SO_MARK.
setsockopt($connection, SOL_SOCKET, 36, 0x67726964); # It needs CAP_NET_ADMIN, as the firewall does.
open(STDIN, '<&', $connection) or die "cannot replace the standard input: $!\n";
$ENV{GRIDCAST_SOCKET_ON_STDIN} = 1;
exec { $ARGV[0] } @ARGV or die "cannot run command=$ARGV[0]: $!\n";
