//! One HTTP request and its reply, on a connection of the [pool](crate::connections).

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use http::header::{HOST, PROXY_AUTHORIZATION, USER_AGENT};
use http::{HeaderValue, Request, Response, Uri};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::client::conn::http1::SendRequest;
use hyper_util::client::proxy::matcher::Intercept;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use parking_lot::Mutex;

use super::dialer::Dialer;
use super::replies::Asked;
use crate::Env;
use crate::connections::{Line, Need, Pool, Socket};
use crate::pacing::Upload;

/// A store may answer an upload before it has taken all of it. The connection is closed unless the rest goes this soon.
const UPLOAD_ENDS_WITHIN: Duration = Duration::from_secs(1);

type RequestBody = UnsyncBoxBody<Bytes, HttpError>;

#[derive(Debug)]
pub(super) struct HttpSocket {
    pub(super) sender: SendRequest<RequestBody>,
    /// Set if this leads to a proxy, which has to be told whole URLs.
    pub(super) proxy: Option<Intercept>,
    pub(super) user_agent: HeaderValue,
}

impl Socket for HttpSocket {
    fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }
}

/// Takes the line that a request has been given through `object_store`, as one of its extensions.
#[derive(Debug, Clone)]
pub(super) struct Reserved(Arc<Mutex<Option<Line>>>);

impl Reserved {
    pub(super) fn extensions(line: Option<Line>) -> http::Extensions {
        let mut extensions = http::Extensions::new();
        extensions.insert(Reserved(Arc::new(Mutex::new(line))));
        extensions
    }
}

/// Sends requests to one store. It follows no redirect, and has no limit on a request's time, which would cut off a
/// large file on a thin link.
#[derive(Debug, Clone)]
pub(super) struct Client {
    env: Env,
    dialer: Arc<Dialer>,
    pub(super) pool: Arc<Pool>,
}

impl Client {
    pub(super) fn new(env: Env, dialer: Dialer) -> Client {
        let dialer = Arc::new(dialer);
        Client { pool: Pool::new(env.clone(), dialer.clone()), env, dialer }
    }

    /// Whether the pool knows where to connect.
    pub(super) fn has_sent(&self) -> bool {
        self.dialer.store.get().is_some()
    }

    pub(super) async fn send(
        &self,
        mut request: HttpRequest,
        asked: &Asked,
    ) -> Result<HttpResponse, HttpError> {
        let unconnected = |error| HttpError::new(HttpErrorKind::Connect, error);
        // A directory bucket's sessions may come from another server than its objects.
        if matches!(asked, Asked::Session) {
            let mut socket = self.dialer.connect(request.uri()).await.map_err(unconnected)?;
            let reply = socket.send(request).await?;
            return Ok(reply.map(|body| HttpResponseBody::new(body.map_err(broken))));
        }
        self.dialer.store.get_or_init(|| request.uri().clone());
        let mut line = request.extensions_mut().remove().and_then(|Reserved(it)| it.lock().take());
        // The store may have closed the connection after its last reply.
        if let Some(socket) = line.as_mut().map(Line::socket::<HttpSocket>)
            && socket.sender.ready().await.is_err()
        {
            line = None;
        }
        let mut line = match line {
            Some(line) => line,
            None => self.pool.take(Need::default()).await.map_err(unconnected)?,
        };
        let is_upload = matches!(asked, Asked::Write(_) | Asked::Delete);
        let reply = line.socket::<HttpSocket>().send(request).await?;
        let is_last = reply.headers().get(http::header::CONNECTION).is_some_and(|it| it == "close");
        let (line, env) = (Some(line).filter(|_| !is_last), self.env.clone());
        Ok(reply.map(|body| {
            let mut body = ReplyBody { body, read_bytes: 0, line, is_upload, env };
            body.free_line_if_read();
            HttpResponseBody::new(body)
        }))
    }
}

impl HttpSocket {
    async fn send(&mut self, request: HttpRequest) -> Result<Response<Incoming>, HttpError> {
        let (mut head, body) = request.into_parts();
        // `object_store` hands a body over whole.
        let body = match head.extensions.get().and_then(Upload::slices) {
            None => body.boxed_unsync(),
            Some(slices) => {
                let frames = slices.map(|slice| Ok::<_, Infallible>(Frame::data(slice)));
                StreamBody::new(frames).map_err(|never| match never {}).boxed_unsync()
            }
        };
        if !head.headers.contains_key(HOST) {
            let server = head.uri.authority().and_then(|it| it.as_str().rsplit('@').next());
            head.headers.extend(server.and_then(|it| Some((HOST, it.parse().ok()?))));
        }
        head.headers.insert(USER_AGENT, self.user_agent.clone());
        match &self.proxy {
            Some(proxy) => {
                let credentials = proxy.basic_auth().map(|it| (PROXY_AUTHORIZATION, it.clone()));
                head.headers.extend(credentials);
            }
            None => {
                head.uri = head.uri.path_and_query().cloned().map(Uri::from).unwrap_or_default()
            }
        }
        self.sender.ready().await.map_err(broken)?;
        self.sender.send_request(Request::from_parts(head, body)).await.map_err(broken)
    }
}

fn broken(error: hyper::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error)
}

/// Gives the line back once it has been read to its end.
struct ReplyBody {
    body: Incoming,
    read_bytes: u64,
    line: Option<Line>,
    is_upload: bool,
    env: Env,
}

impl ReplyBody {
    fn free_line_if_read(&mut self) {
        if self.body.is_end_stream() {
            self.free_line();
        }
    }

    fn free_line(&mut self) {
        let Some(mut line) = self.line.take() else { return };
        let (env, read_bytes) = (self.env.clone(), self.read_bytes);
        if !self.is_upload || line.socket::<HttpSocket>().sender.is_ready() {
            return line.finish(read_bytes);
        }
        let once_sent = async move {
            let sent = line.socket::<HttpSocket>().sender.ready();
            if let Some(Ok(())) = env.timeout(UPLOAD_ENDS_WITHIN, sent).await {
                line.finish(read_bytes);
            }
        };
        self.env.spawn(once_sent).detach();
    }
}

impl Body for ReplyBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        match &frame {
            Some(Ok(frame)) => {
                self.read_bytes += frame.data_ref().map_or(0, Bytes::len) as u64;
                self.free_line_if_read();
            }
            Some(Err(_)) => self.line = None,
            None => self.free_line(),
        }
        Poll::Ready(frame.map(|frame| frame.map_err(broken)))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
