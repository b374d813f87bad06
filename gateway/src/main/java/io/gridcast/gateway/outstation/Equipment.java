package io.gridcast.gateway.outstation;

/** What an outstation controls. */
public interface Equipment {
  /** The response to a command. */
  enum Response {
    POSITIVE,
    NEGATIVE,
    UNKNOWN_ADDRESS,
    NONE
  }

  /** A response, and the processing time before it. Commands are processed one at a time. */
  record Decision(Response response, long delayMillis) {}

  /** Called when {@code request} arrives. */
  Decision decideCommand(ControlRequest request, long nowMillis);

  /** Called for an execute, between its positive confirmation and its termination. */
  void executeCommand(ControlRequest request, long nowMillis);
}
