# Usage: perl restrict.pl SOCKET COMMAND...
#
# Runs COMMAND so that neither it nor a descendant can send a descriptor. Sandboxes share the network
# namespace, so a passed socket or directory would outlive its owner's rebuild. The caller has set
# no_new_privs. It is Perl because neither bash nor util-linux before 2.40 can install a filter.
#
# Abstract Unix sockets also belong to that namespace, and a filter cannot read an address. So COMMAND
# cannot create a Unix socket, unless SOCKET is "-". If SOCKET is a path, COMMAND gets a connection
# to it as its standard input. With "stdin" it has a connection there already; see connect.pl.
use strict;

my $socket_path = shift;
my ($af_unix, $sock_stream) = (1, 1);
if ($socket_path =~ m{^/}) {
  socket(my $connection, $af_unix, $sock_stream, 0) or die "cannot create a socket: $!\n";
  connect($connection, pack('S Z*', $af_unix, $socket_path))
    or die "cannot connect to socket=$socket_path: $!\n";
  open(STDIN, '<&', $connection) or die "cannot replace the standard input: $!\n";
}
$ENV{GRIDCAST_SOCKET_ON_STDIN} = 1 if $socket_path ne '' && $socket_path ne '-';

# By the ELF machine of this program: AUDIT_ARCH, and the numbers of seccomp, socket, socketpair,
# sendmsg, sendmmsg and io_setup. An asynchronous read pins pages without any thread; see seal.pl.
my %numbers_by_machine =
  (62 => [0xc000003e, 317, 41, 53, 46, 307, 206], 183 => [0xc00000b7, 277, 198, 199, 211, 269, 0]);
my ($io_uring_setup, $openat2, $landlock_create_ruleset, $landlock_restrict_self) = (425, 437, 444, 446);

# The numbers of open and openat, each with the offset of its flags in struct seccomp_data.
my %open_calls_by_machine = (62 => [[2, 24], [257, 32]], 183 => [[56, 32]]);

open(my $program, '<', '/proc/self/exe') or die "cannot open /proc/self/exe: $!\n";
read($program, my $header, 20);
my $machine = unpack('x18 S', $header);
my ($architecture, $seccomp, $socket, $socketpair, @denied_calls) =
  @{$numbers_by_machine{$machine} or die "ELF machine=$machine is neither x86-64 nor aarch64\n"};

my ($load, $and, $jump_if_equal, $jump_if_at_least, $return) = (0x20, 0x54, 0x15, 0x35, 0x06);
my $deny = [$return, 0, 0, 0x00050001];  # SECCOMP_RET_ERRNO with EPERM.
my $allow = [$return, 0, 0, 0x7fff0000];  # SECCOMP_RET_ALLOW.
# The offsets 16 and 24 hold the low halves of the first two arguments. The JVM needs a pair of stream
# sockets, which cannot be connected again. A datagram socket of a pair can send to any address.
my @unix_socket_rules = (
  [$jump_if_equal, 0, 4, $socket], [$load, 0, 0, 16], [$jump_if_equal, 0, 1, $af_unix], $deny, $allow,
  [$jump_if_equal, 0, 4, $socketpair], [$load, 0, 0, 24], [$and, 0, 0, 0xf],
  [$jump_if_equal, 1, 0, $sock_stream], $deny,
);
# O_TRUNC without O_WRONLY or O_RDWR would pass the lease on a sealed file; see seal.pl. A filter cannot
# read the flags of openat2.
my $o_trunc = 01000;
my @open_rules = map {
  ([$jump_if_equal, 0, 6, $_->[0]], [$load, 0, 0, $_->[1]], [$and, 0, 0, $o_trunc | 3],
    [$jump_if_equal, 1, 0, $o_trunc], [$jump_if_equal, 0, 1, $o_trunc | 3], $deny, $allow)
} @{$open_calls_by_machine{$machine}};
my @instructions = (
  # The 32-bit and x32 interfaces have the same calls under other numbers.
  [$load, 0, 0, 4], [$jump_if_equal, 1, 0, $architecture], $deny,
  [$load, 0, 0, 0], [$jump_if_at_least, 0, 1, 0x40000000], $deny,
  (map { ([$jump_if_equal, 0, 1, $_], $deny) } @denied_calls, $io_uring_setup, $openat2),
  @open_rules,
  ($socket_path eq '-' ? () : @unix_socket_rules),
  $allow,
);
my $code = join '', map { pack('S C C L', @$_) } @instructions;
my $filter = pack('S x![P] P', scalar @instructions, $code);
# SECCOMP_SET_MODE_FILTER. Without the flag SPEC_ALLOW, kernels before 5.16 would slow the replica down.
syscall($seccomp, 1, 4, $filter) == 0 or die "cannot install the seccomp filter: $!\n";

# LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET, which needs Linux 6.12. The ruleset is closed on exec.
my $attributes = pack('Q Q Q', 0, 0, 1);
my $ruleset = syscall($landlock_create_ruleset, $attributes, length $attributes, 0);
$ruleset < 0 or syscall($landlock_restrict_self, $ruleset, 0) == 0
  or die "cannot enforce the Landlock ruleset: $!\n";

# Otherwise glibc's resolver uses sendmmsg.
$ENV{RES_OPTIONS} = 'single-request';
exec { $ARGV[0] } @ARGV or die "cannot run command=$ARGV[0]: $!\n";
