package io.gridcast.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.client.GridcastException;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RequestTimeoutException;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SubscriptionDeniedException;
import io.gridcast.json.JsonText;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** A request's failure, as its client sees it. */
final class Refusal extends RuntimeException {
  /** How long a client should wait after an overload. */
  static final int RETRY_SECONDS = 1;

  private static final long serialVersionUID = 1;

  private final int status;

  Refusal(int status, @Nullable String message) {
    super(message, null, false, false);
    this.status = status;
  }

  /** Only the statuses 500 and 504 leave open whether a message was applied. */
  static Refusal fromFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return fromFailure(failure.getCause());
    }
    return failure instanceof Refusal refusal
        ? refusal
        : new Refusal(selectStatus(failure), failure.getMessage());
  }

  int getStatus() {
    return status;
  }

  ObjectNode toJson() {
    return JsonText.createObject().put("status", status).put("error", getMessage());
  }

  private static int selectStatus(Throwable failure) {
    if (failure instanceof HttpException http) {
      return http.getCode();
    }
    if (failure instanceof IllegalArgumentException) {
      return HttpStatus.BAD_REQUEST_400;
    }
    if (failure instanceof RevokedException || failure instanceof SubscriptionDeniedException) {
      return HttpStatus.FORBIDDEN_403;
    }
    if (failure instanceof RejectedException rejection && !rejection.isTemporary()) {
      return HttpStatus.CONFLICT_409;
    }
    if (failure instanceof OutcomeUnknownException
        && !(failure instanceof RequestTimeoutException timeout && !timeout.wasSent())) {
      return HttpStatus.GATEWAY_TIMEOUT_504;
    }
    return failure instanceof GridcastException || failure instanceof TimeoutException
        ? HttpStatus.SERVICE_UNAVAILABLE_503
        : HttpStatus.INTERNAL_SERVER_ERROR_500;
  }
}
