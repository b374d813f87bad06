"""Sends HTTP requests, and turns their failures into this package's errors."""

import contextlib
import http.client
import json
import urllib.parse
from collections.abc import Iterator, Mapping
from typing import Any, Optional

from .errors import (
    GridcastError,
    IncompleteError,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
)


class Transport:
    """Each request has its own connection, so no failure is that of a stale one.

    Unlike urllib, http.client passes the token to no proxy and follows no redirect.
    """

    def __init__(self, url: str, token: str, timeout_s: float) -> None:
        self._url = urllib.parse.urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"url={url!r} is not like http://127.0.0.1:7390/v1")
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("token is not one word of ASCII characters")
        self._path = self._url.path.rstrip("/").removesuffix("/v1") + "/v1"
        self._token = token
        self._timeout_s = timeout_s

    def exchange_json(
        self,
        method: str,
        path: str,
        body: object = None,
        headers: Optional[Mapping[str, str]] = None,
        extra_timeout_s: float = 0,
    ) -> Any:
        with self.open_response(method, path, body, headers, extra_timeout_s) as response:
            content = response.read()
        try:
            return json.loads(content)
        except ValueError as error:
            raise OutcomeUnknownError(f"the response is not JSON: {content[:80]!r}") from error

    @contextlib.contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body: object = None,
        headers: Optional[Mapping[str, str]] = None,
        extra_timeout_s: float = 0,
    ) -> Iterator[http.client.HTTPResponse]:
        """Yields a response with status 200, and also converts the errors of reading it."""
        content = None if body is None else json.dumps(body, allow_nan=False).encode()
        all_headers = {"Authorization": f"Bearer {self._token}", **(headers or {})}
        is_tls = self._url.scheme == "https"
        connection = (http.client.HTTPSConnection if is_tls else http.client.HTTPConnection)(
            self._url.netloc, timeout=self._timeout_s + extra_timeout_s
        )
        is_sent = False
        try:
            connection.connect()
            is_sent = method != "GET"
            connection.request(method, self._path + path, content, all_headers)
            with connection.getresponse() as response:
                if response.status != 200:
                    raise create_error(response.status, response.read())
                yield response
        except (OSError, http.client.HTTPException) as error:
            error_type = OutcomeUnknownError if is_sent else UnavailableError
            raise error_type(f"no complete response from {self._url.netloc}: {error!r}") from error
        finally:
            connection.close()


def create_error(status: int, content: bytes) -> GridcastError:
    try:
        body = json.loads(content)
        message = body["error"]
    except (ValueError, KeyError, TypeError):  # A proxy's error, which may follow the commit.
        error_type = OutcomeUnknownError if status >= 500 else RefusedError
        return error_type(f"status={status}: {content[:80]!r}", status)
    if "failed_groups" in body:
        return IncompleteError(message, status, body["entries"], body["failed_groups"])
    if status in (429, 503):
        return UnavailableError(message, status)
    return (OutcomeUnknownError if status >= 500 else RefusedError)(message, status)
