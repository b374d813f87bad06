package io.gridcast.gateway.simulation;

/** The gateway's options for commands. Without any, it runs under {@code may-repeat}. */
enum GatewayOption {
  TIME_TAGGED_COMMANDS,
  SINGLE_CONFIRMATIONS,
  FEEDBACK,
  AWAIT_TERMINATION,
  CLAIM_EACH_COMMAND
}
