package io.gridcast.gateway.iec104;

import java.net.ProtocolException;

/** An intact I frame carries an ASDU that cannot be decoded. The connection stays usable. */
public final class MalformedAsduException extends ProtocolException {
  MalformedAsduException(String message) {
    super(message);
  }
}
