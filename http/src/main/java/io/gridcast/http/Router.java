package io.gridcast.http;

import io.gridcast.json.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Authenticates each request, and passes it to its route on a thread that may block. */
final class Router extends Handler.Abstract {
  private final BearerToken token;
  private final AnonymousConnections anonymous;
  private final List<Route> routes;

  Router(BearerToken token, AnonymousConnections anonymous, List<Route> routes) {
    this.anonymous = anonymous;
    this.token = token;
    this.routes = routes;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    response
        .getHeaders()
        .put(HttpHeader.CACHE_CONTROL, "no-store")
        .put("X-Content-Type-Options", "nosniff");
    // Waiting for a group has its own timeout. A blocked read or write still times out.
    request.addIdleTimeoutListener(timeout -> false);
    try {
      routeRequest(request, response);
      callback.succeeded();
    } catch (IOException | InterruptedException e) {
      // The client has left, or the server is stopping. Jetty does not log this type.
      callback.failed(new EofException(e));
    } catch (RuntimeException e) {
      if (response.isCommitted()) {
        callback.failed(e);
      } else {
        sendRefusal(Refusal.fromFailure(e), response, callback);
      }
    }
    return true;
  }

  /** Gives the errors of Jetty itself, such as an oversized header, the form of all others. */
  static boolean handleError(Request request, Response response, Callback callback) {
    sendRefusal(
        new Refusal(
            response.getStatus(), String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE))),
        response,
        callback);
    return true;
  }

  private void routeRequest(Request request, Response response)
      throws IOException, InterruptedException {
    if (!token.matchesHeader(request.getHeaders().get(HttpHeader.AUTHORIZATION))) {
      response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
      throw new Refusal(
          HttpStatus.UNAUTHORIZED_401,
          "expected the header 'Authorization: Bearer TOKEN', with the token file's content");
    }
    anonymous.markAuthenticated(request.getConnectionMetaData().getConnection());
    String path = request.getHttpURI().getPath();
    String[] segments = path.split("/", -1);
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = route.matchPath(segments);
      if (parameters != null && route.method().equals(request.getMethod())) {
        route.action().handleExchange(new Exchange(request, response, route, parameters));
        return;
      }
      if (parameters != null) {
        allowedMethods.add(route.method());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw new Refusal(
          HttpStatus.NOT_FOUND_404,
          "unknown path "
              + Values.quoteText(path)
              + "; see /v1/openapi.json, and write a slash in a point's name as %2F");
    }
    response.getHeaders().put(HttpHeader.ALLOW, String.join(", ", allowedMethods));
    throw new Refusal(
        HttpStatus.METHOD_NOT_ALLOWED_405, "this path takes the methods " + allowedMethods);
  }

  private static void sendRefusal(Refusal refusal, Response response, Callback callback) {
    response.setStatus(refusal.getStatus());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Exchange.JSON_TYPE);
    if (refusal.getStatus() == HttpStatus.TOO_MANY_REQUESTS_429) {
      response.getHeaders().put(HttpHeader.RETRY_AFTER, Refusal.RETRY_SECONDS);
    }
    if (!response.getRequest().consumeAvailable()) { // The rest of the body will not be read.
      response.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
    response.write(true, Exchange.encodeJson(refusal.toJson()), callback);
  }
}
