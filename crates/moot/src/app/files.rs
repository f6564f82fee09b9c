//! `/files/COMMUNITY`: the bytes of files, which would not fit the API's frames.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query, Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use folkmoot_app::{Account, Downloaded, blocking};
use folkmoot_protocol::limits::MAX_FILE_BYTES;
use folkmoot_runtime::files::FileError;
use folkmoot_session::api::Failure;
use futures_util::TryStreamExt;
use serde::Serialize;
use serde_json::json;

use super::socket::is_token;

pub fn router<S>(account: Arc<Account>, token: Arc<str>) -> Router<S> {
    let get_one = async |State(account), Path(community), uri| {
        or_failure(download(account, community, uri).await)
    };
    let post_one = async |State(account), Path(community), uri, body| {
        or_failure(upload(account, community, uri, body).await)
    };
    Router::new()
        .route("/files/{community}", get(get_one).post(post_one))
        .route_layer(middleware::from_fn_with_state(token, guard))
        .with_state(account)
}

async fn guard(State(token): State<Arc<str>>, request: Request, next: Next) -> Response {
    let given = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match given.and_then(|value| value.strip_prefix("Bearer ")) {
        Some(given) if is_token(given, &token) => next.run(request).await,
        _ => answer(
            StatusCode::UNAUTHORIZED,
            Failure { message: "the token is wrong".into(), unconfirmed: None },
        ),
    }
}

async fn upload(
    account: Arc<Account>,
    community: String,
    uri: Uri,
    body: Body,
) -> Result<Response> {
    let (community, Query(about)) = (community.parse()?, Query::try_from_uri(&uri)?);
    let (stated, mut size) = (body.size_hint().lower(), 0);
    ensure!(stated <= MAX_FILE_BYTES as u64, FileError::TooLarge);
    let (mut spool, mut chunks) =
        (account.spool(community, stated).await?, body.into_data_stream());
    while let Some(chunk) = chunks.try_next().await? {
        size += chunk.len();
        ensure!(size <= MAX_FILE_BYTES, FileError::TooLarge);
        spool = blocking(move || spool.write(&chunk).map(|()| spool)).await??;
    }
    Ok(answer(StatusCode::OK, account.upload(community, about, spool.finish().await?).await?))
}

async fn download(account: Arc<Account>, community: String, uri: Uri) -> Result<Response> {
    let Query(asked) = Query::try_from_uri(&uri)?;
    let Downloaded { media_type, contents } = account.download(community.parse()?, asked).await?;
    let headers = [
        (header::CONTENT_TYPE, media_type.into()),
        (header::CONTENT_LENGTH, contents.size().to_string()),
        (header::CONTENT_DISPOSITION, "attachment".into()),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox".into()),
        (header::CACHE_CONTROL, "no-store".into()),
    ];
    Ok((headers, Body::from_stream(contents.blocks())).into_response())
}

fn or_failure(outcome: Result<Response>) -> Response {
    outcome.unwrap_or_else(|error| {
        answer(
            StatusCode::BAD_REQUEST,
            Failure { message: format!("{error:#}"), unconfirmed: None },
        )
    })
}

fn answer(status: StatusCode, value: impl Serialize) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], json!(value).to_string()).into_response()
}
