//! Disk space, HTTP and pictures, in a browser's worker. `native.rs` has the same names.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use js_sys::{Array, Uint8Array};
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::*;

use super::race::Meter;
use super::servers::HttpError;
use crate::driver::WebSockets;
use crate::{Error, Result};

#[wasm_bindgen(module = "/src/files/platform/browser.js")]
extern "C" {
    #[wasm_bindgen(js_name = clearScratch)]
    pub(crate) async fn clear_scratch();

    #[derive(Debug)]
    type Scratch;
    #[wasm_bindgen(constructor)]
    fn new(blob: &JsValue) -> Scratch;
    #[wasm_bindgen(method, catch)]
    async fn open(this: &Scratch, about: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(method, catch)]
    fn write(this: &Scratch, bytes: &[u8]) -> Result<(), JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn finish(this: &Scratch) -> Result<(), JsValue>;
    #[wasm_bindgen(method)]
    fn size(this: &Scratch) -> f64;
    #[wasm_bindgen(method, catch)]
    fn read(this: &Scratch, start: f64, end: f64) -> Result<Vec<u8>, JsValue>;
    #[wasm_bindgen(method)]
    fn lend(this: &Scratch) -> JsValue;
    #[wasm_bindgen(method)]
    fn close(this: &Scratch);

    type Exchange;
    #[wasm_bindgen(constructor)]
    fn new(method: &str, url: &str, headers: Array) -> Exchange;
    #[wasm_bindgen(method, catch)]
    async fn ask(this: &Exchange) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn send(
        this: &Exchange,
        body: &Scratch,
        sent: &Closure<dyn FnMut(f64)>,
    ) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn chunk(this: &Exchange) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method)]
    fn close(this: &Exchange);

    type Bitmap;
    #[wasm_bindgen(js_name = decodePicture, catch)]
    async fn decode_picture(scratch: &Scratch) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(js_name = encodePicture, catch)]
    async fn encode_picture(bitmap: &Bitmap, width: u32, height: u32) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, getter)]
    fn width(this: &Bitmap) -> u32;
    #[wasm_bindgen(method, getter)]
    fn height(this: &Bitmap) -> u32;
    #[wasm_bindgen(method)]
    fn close(this: &Bitmap);
}

fn message(error: JsValue) -> String {
    error.unchecked_into::<js_sys::Error>().message().into()
}

fn disk_error(error: JsValue) -> Error {
    match error.unchecked_ref::<js_sys::Error>().name() == "QuotaExceededError" {
        true => Error::DiskFull,
        false => Error::File {
            path: "the file".into(),
            error: Arc::new(io::Error::other(message(error))),
        },
    }
}

#[derive(Debug)]
struct Held(Scratch);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Bytes that are kept out of memory: a `Blob`. Clones share it.
#[derive(Debug, Clone)]
pub struct Spool(SendWrapper<Rc<Held>>);

impl Spool {
    pub fn from_blob(blob: &JsValue) -> Self {
        Self(SendWrapper::new(Rc::new(Held(Scratch::new(blob)))))
    }

    /// A `Blob` for a tab. A large one lasts only as long as saving it can take.
    pub fn into_blob(self) -> JsValue {
        self.scratch().lend()
    }

    fn scratch(&self) -> &Scratch {
        &self.0.0
    }

    pub fn size(&self) -> u64 {
        self.scratch().size() as u64
    }

    /// It blocks.
    pub fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        self.scratch().read(bytes.start as f64, bytes.end as f64).map_err(disk_error)
    }
}

#[derive(Debug)]
pub struct SpoolWriter(Spool);

impl SpoolWriter {
    /// `folder` is a community's, and `about` is the size that it is likely to have.
    pub fn new(folder: &Path, about: u64) -> impl Future<Output = Result<Self>> + Send {
        // A tab is lent the very bytes that are stored, so under a passphrase none go into a file.
        let about = if crate::store::is_encrypted(folder) { 0 } else { about };
        SendWrapper::new(async move {
            let spool = Spool::from_blob(&JsValue::UNDEFINED);
            spool.scratch().open(about as f64).await.map_err(disk_error)?;
            Ok(Self(spool))
        })
    }

    /// It blocks.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.scratch().write(bytes).map_err(disk_error)
    }

    pub fn finish(self) -> impl Future<Output = Result<Spool>> + Send {
        SendWrapper::new(async {
            self.0.scratch().finish().await.map_err(disk_error)?;
            Ok(self.0)
        })
    }
}

struct Open(Exchange, Option<Closure<dyn FnMut(f64)>>);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.close();
    }
}

pub(super) struct Reply {
    pub status: u16,
    pub reason: Option<String>,
    open: SendWrapper<Open>,
}

impl Reply {
    pub fn chunk(&mut self) -> impl Future<Output = Result<Option<Bytes>, HttpError>> + Send {
        SendWrapper::new(async {
            let chunk = self.open.0.chunk().await.map_err(message)?;
            Ok(chunk.dyn_ref::<Uint8Array>().map(|bytes| bytes.to_vec().into()))
        })
    }
}

pub(super) fn exchange(
    _: &WebSockets,
    method: Method,
    url: &str,
    headers: &[(&str, String)],
    body: Option<(&Spool, Meter)>,
) -> impl Future<Output = Result<Reply, HttpError>> + Send {
    SendWrapper::new(async move {
        let pair = |(name, value): &(&str, String)| Array::of2(&(*name).into(), &value.into());
        let mut open =
            Open(Exchange::new(method.as_str(), url, headers.iter().map(pair).collect()), None);
        let head = match body {
            None => open.0.ask().await,
            Some((spool, meter)) => {
                let sent = open.1.insert(Closure::new(move |bytes: f64| meter.add(bytes as u64)));
                open.0.send(spool.scratch(), sent).await
            }
        };
        let head: Array = head.map_err(message)?.unchecked_into();
        let status = head.get(0).as_f64().unwrap_or_default() as u16;
        Ok(Reply { status, reason: head.get(1).as_string(), open: SendWrapper::new(open) })
    })
}

/// A picture's pixels, the right way up.
pub(super) struct Decoded(SendWrapper<Bitmap>);

impl Decoded {
    pub fn new(spool: &Spool) -> impl Future<Output = Option<Self>> + Send {
        SendWrapper::new(async {
            Some(Self(SendWrapper::new(
                decode_picture(spool.scratch()).await.ok()?.unchecked_into(),
            )))
        })
    }

    pub fn size(&self) -> (u32, u32) {
        (self.0.width(), self.0.height())
    }

    pub fn encode(&self, width: u32, height: u32) -> impl Future<Output = Option<Vec<u8>>> + Send {
        SendWrapper::new(async move {
            Some(Uint8Array::new(&encode_picture(&self.0, width, height).await.ok()?).to_vec())
        })
    }
}

impl Drop for Decoded {
    fn drop(&mut self) {
        self.0.close();
    }
}
