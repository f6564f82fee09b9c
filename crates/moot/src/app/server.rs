//! What stands between a browser and the client.
//!
//! Any web page can make a browser send requests to loopback. The Host check stops one whose own name has been
//! pointed here, the Origin check stops any other, and the token stops other programs and users of this computer.

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State, WebSocketUpgrade};
use axum::http::header::{self, HeaderName};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use tokio::net::TcpListener;

use super::account::Account;
use super::limits::MAX_CALL_BYTES;
use super::session;

static FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/web.rs"));

pub const NOT_BUILT: &str = "This copy of moot was built without the web app, so it serves only the API. \
    To build it with the app, run `make build`, which needs Node.js.";

/// Even if a member's text were ever to become markup, it could run nothing and reach nowhere.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

const HEADERS: [(&str, &str); 6] = [
    ("content-security-policy", POLICY),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-cache"),
];

pub fn has_web_app() -> bool {
    !FILES.is_empty()
}

pub fn router(account: Arc<Account>, port: u16, token: &str) -> Router {
    let token: Arc<str> = token.into();
    let api = async move |upgrade: WebSocketUpgrade| {
        let upgrade = upgrade.max_message_size(MAX_CALL_BYTES);
        upgrade.on_upgrade(move |socket| session::run(socket, account, token))
    };
    let routes = Router::new().route("/api", get(api)).fallback(get(file));
    routes.layer(middleware::from_fn_with_state(port, guard))
}

pub async fn serve(listener: TcpListener, router: Router) -> io::Result<()> {
    axum::serve(listener.tap_io(|stream| _ = stream.set_nodelay(true)), router).await
}

/// A browser always sends Origin with a WebSocket request. A bot need not.
fn is_ours(headers: &HeaderMap, port: u16) -> bool {
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
    ["127.0.0.1", "localhost"].iter().any(|name| host == format!("{name}:{port}"))
        && headers.get_all(header::ORIGIN).iter().all(|origin| *origin == format!("http://{host}"))
}

async fn guard(State(port): State<u16>, request: Request, next: Next) -> Response {
    let mut response = if is_ours(request.headers(), port) {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "Folkmoot answers only its own page.").into_response()
    };
    for (name, value) in HEADERS {
        response
            .headers_mut()
            .insert(HeaderName::from_static(name), HeaderValue::from_static(value));
    }
    response
}

async fn file(uri: Uri) -> Response {
    let path = match uri.path().trim_start_matches('/') {
        "" => "index.html",
        path => path,
    };
    let Some((_, bytes)) = FILES.iter().find(|(name, _)| *name == path) else {
        let why = if has_web_app() { "There is no such page." } else { NOT_BUILT };
        return (StatusCode::NOT_FOUND, why).into_response();
    };
    let kind = match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("woff2") => "font/woff2",
        _ => "application/octet-stream",
    };
    ([(header::CONTENT_TYPE, kind)], *bytes).into_response()
}
