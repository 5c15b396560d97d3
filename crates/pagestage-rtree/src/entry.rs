//! Entries, and their order along each axis.

use bytemuck::{Pod, Zeroable};

/// A bounding box. Its values decide only which entries share a page (G3), so all are valid.
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Bounds {
    pub x_min: f32,
    pub x_max: f32,
    pub y_min: f32,
    pub y_max: f32,
}

/// A row's entry in a leaf page, or a page's downlink. No two entries of a level have the same
/// `block` and `offset`.
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Entry {
    bounds: Bounds,
    pub block: u32,
    pub offset: u16,
    is_null: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Axis {
    X,
    Y,
}

impl Axis {
    /// Returns the rotation that turns a center key of the x axis into one of this axis.
    #[inline(always)]
    pub fn get_rotation(self) -> u32 {
        if self == Self::X { 0 } else { 32 }
    }
}

impl Entry {
    #[inline]
    pub fn new(bounds: Option<Bounds>, block: u32, offset: u16) -> Self {
        Self {
            bounds: bounds.unwrap_or(bytemuck::cast([f32::NAN; 4])),
            block,
            offset,
            is_null: bounds.is_none().into(),
        }
    }

    #[inline]
    pub fn get_bounds(&self) -> Option<&Bounds> {
        (self.is_null == 0).then_some(&self.bounds)
    }

    #[inline]
    pub(crate) fn get_address(&self) -> u64 {
        u64::from(self.block) << 16 | u64::from(self.offset)
    }

    /// Returns NaN for a null or empty entry.
    #[inline(always)]
    pub(crate) fn get_center(&self) -> [f32; 2] {
        let bounds = &self.bounds;
        [
            bounds.x_min * 0.5 + bounds.x_max * 0.5,
            bounds.y_min * 0.5 + bounds.y_max * 0.5,
        ]
    }

    #[inline]
    pub(crate) fn get_size(&self) -> [f32; 2] {
        let bounds = &self.bounds;
        [bounds.x_max - bounds.x_min, bounds.y_max - bounds.y_min]
    }

    /// Orders the boxes by their perimeter.
    #[inline(always)]
    pub(crate) fn get_size_key(&self) -> u32 {
        let [width, height] = self.get_size();
        convert_to_ordered_bits(width + height)
    }

    /// Orders the centers by `axis`.
    #[inline(always)]
    pub(crate) fn get_axis_key(&self, axis: Axis) -> u32 {
        let [x, y] = self.get_center();
        convert_to_ordered_bits(if axis == Axis::X { x } else { y })
    }

    /// Orders the centers by `axis`, and then by the other axis.
    #[inline(always)]
    pub(crate) fn get_center_key(&self, axis: Axis) -> u64 {
        let key =
            u64::from(self.get_axis_key(Axis::X)) << 32 | u64::from(self.get_axis_key(Axis::Y));
        key.rotate_left(axis.get_rotation())
    }

    /// Refines [`Self::get_center_key`] to a strict order, so that equal boxes can be divided.
    #[inline]
    pub(crate) fn get_unique_key(&self, axis: Axis) -> u128 {
        u128::from(self.get_center_key(axis)) << 64 | u128::from(self.get_address())
    }
}

/// Returns an integer that orders like `value`. The sign of a computed NaN is unspecified, so NaN
/// counts as infinity: an entry's key is then the same wherever it is computed.
#[inline(always)]
fn convert_to_ordered_bits(value: f32) -> u32 {
    let bits = if value < f32::INFINITY {
        value
    } else {
        f32::INFINITY
    }
    .to_bits();
    bits ^ ((bits.cast_signed() >> 31).cast_unsigned() | 1 << 31)
}
