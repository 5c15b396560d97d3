//! Converts the server's errors, notices and progress to messages, and back.

use std::ffi::{CStr, c_char};

use pagestage_builder::ServerMessage;
use pgrx::pg_sys::{self, ErrorData};

/// The parameters of `JobStatus::progress_values`.
pub const PROGRESS_PARAMETERS: [u32; 5] = [
    pg_sys::PROGRESS_CREATEIDX_SUBPHASE,
    pg_sys::PROGRESS_CREATEIDX_TUPLES_TOTAL,
    pg_sys::PROGRESS_CREATEIDX_TUPLES_DONE,
    pg_sys::PROGRESS_SCAN_BLOCKS_TOTAL,
    pg_sys::PROGRESS_SCAN_BLOCKS_DONE,
];

/// A SQLSTATE has six bits for each character, as an offset from `0`.
const SQL_STATE_CHARACTER_BITS: usize = 6;

/// In the order of [`ServerMessage::fields`].
fn list_fields(data: &mut ErrorData) -> [&mut *mut c_char; 9] {
    [
        &mut data.message,
        &mut data.detail,
        &mut data.hint,
        &mut data.context,
        &mut data.schema_name,
        &mut data.table_name,
        &mut data.column_name,
        &mut data.datatype_name,
        &mut data.constraint_name,
    ]
}

/// # Safety
///
/// Each text of `data` must be null or a C string.
pub unsafe fn convert_to_message(mut data: ErrorData) -> ServerMessage {
    ServerMessage {
        is_warning: data.elevel == pg_sys::WARNING as i32,
        sql_state: std::array::from_fn(|index| {
            b'0' + (data.sqlerrcode >> (index * SQL_STATE_CHARACTER_BITS) & 0x3f) as u8
        }),
        fields: list_fields(&mut data).map(|text| {
            // SAFETY: the caller's guarantee.
            (!text.is_null()).then(|| unsafe { CStr::from_ptr(*text) }.to_bytes().to_vec())
        }),
    }
}

/// Returns an argument for `ThrowErrorData`, whose texts are in the current memory context.
pub fn convert_to_error_data(message: &ServerMessage, level: u32) -> ErrorData {
    let digits = (message.sql_state.iter()).map(|symbol| symbol.wrapping_sub(b'0') & 0x3f);
    let mut data = ErrorData {
        elevel: level as i32,
        sqlerrcode: digits.rfold(0, |code, digit| {
            code << SQL_STATE_CHARACTER_BITS | i32::from(digit)
        }),
        ..ErrorData::default()
    };
    for (field, text) in list_fields(&mut data).into_iter().zip(&message.fields) {
        if let Some(text) = text {
            // SAFETY: the function reads at most that many bytes.
            *field = unsafe { pg_sys::pnstrdup(text.as_ptr().cast(), text.len()) };
        }
    }
    data
}

/// Passes a notice or a warning of the builder to the client.
pub fn report_notice(notice: &ServerMessage) {
    let level = match notice.is_warning {
        true => pg_sys::WARNING,
        false => pg_sys::NOTICE,
    };
    // SAFETY: the function copies the texts, and returns at these levels.
    unsafe { pg_sys::ThrowErrorData(&mut convert_to_error_data(notice, level)) };
}
