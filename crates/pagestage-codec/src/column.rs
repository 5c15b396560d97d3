//! A column of 32-bit integers: each is predicted, and the errors are bit-packed.
//!
//! ```text
//! tag u8      bits 0-2: the length of base. Bits 3-4: the predictor, or 3 for a constant column,
//!             which ends after base. Bit 5: errors are zigzag-coded. Bit 6: rotation is present.
//! base        0 to 4 bytes
//! rotation    u8
//! argument    u32 for `PreviousRow`: the value before the first row;
//!             u8 for `Reference`: the index of an earlier column
//! blocks      see packing.rs
//! ```
//!
//! Tag 128 is instead followed by two such columns, of the low and of the high 16 bits.
//!
//! `rotate_left(value) = rotate_left(prediction) + base + error`, modulo 2^32.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f32x16, i32x16, u8x64, u32x16};

use crate::input::{Input, append_prefix};
use crate::packing::{BLOCK_LENGTH, pack_block, unpack_block};

const LANE_COUNT: usize = 16;
const BASE_LENGTH_MASK: u8 = 7;
const PREDICTOR_SHIFT: u8 = 3;
const CONSTANT_COLUMN: u8 = 3;
const IS_ZIGZAG: u8 = 1 << 5;
const IS_ROTATED: u8 = 1 << 6;
const HALVES_TAG: u8 = 1 << 7;

/// Integers, padded to whole blocks.
#[derive(Default)]
pub struct Column {
    padded_values: Vec<u32>,
    row_count: usize,
}

impl Column {
    #[inline(always)]
    pub fn set_values(&mut self, values: impl ExactSizeIterator<Item = u32>) {
        self.set_row_count(values.len());
        for (element, value) in self.padded_values.iter_mut().zip(values) {
            *element = value;
        }
        self.repeat_last_value();
    }

    /// Fills the padding. The last value leaves the set of bits that vary unchanged.
    #[inline(always)]
    pub fn repeat_last_value(&mut self) {
        let (values, padding) = self.padded_values.split_at_mut(self.row_count);
        padding.fill(values.last().copied().unwrap_or(0));
    }

    #[inline]
    pub fn get_values(&self) -> &[u32] {
        &self.padded_values[..self.row_count]
    }

    /// Returns the values and their padding, which [`Self::repeat_last_value`] describes.
    #[inline(always)]
    pub fn get_padded_values(&self) -> &[u32] {
        &self.padded_values
    }

    #[inline(always)]
    pub fn get_padded_values_mut(&mut self) -> &mut [u32] {
        &mut self.padded_values
    }

    /// Leaves the values unspecified.
    #[inline]
    pub fn set_row_count(&mut self, row_count: usize) {
        self.row_count = row_count;
        (self.padded_values).resize(row_count.next_multiple_of(BLOCK_LENGTH), 0);
    }

    #[inline(always)]
    fn get_vectors(&self) -> &[[u32; LANE_COUNT]] {
        self.padded_values.as_chunks().0
    }

    #[inline(always)]
    fn get_vectors_mut(&mut self) -> &mut [[u32; LANE_COUNT]] {
        self.padded_values.as_chunks_mut().0
    }
}

/// Returns the values at a quarter, a half and three quarters of `values`, sorted.
#[inline(always)]
fn sample_quartiles(values: &[u32]) -> [i32; 3] {
    let get_value = |quarter: usize| values[values.len() * quarter / 4] as i32;
    let (first, second, third) = (get_value(1), get_value(2), get_value(3));
    let (low, high) = (first.min(second), first.max(second));
    [low.min(third), third.max(low).min(high), high.max(third)]
}

#[derive(Clone, Copy, PartialEq)]
enum Predictor {
    Zero = 0,
    PreviousRow = 1,
    Reference = 2,
}

/// How [`ColumnCoder::write_column`] will encode a column.
#[derive(Clone, Copy)]
pub struct ColumnPlan {
    /// `None` for a constant column.
    predictor: Option<Predictor>,
    base: u32,
    is_zigzag: bool,
    rotation: u32,
    reference_index: u8,
    /// The mean of log2(1 + error).
    pub bits_per_row: f32,
}

impl ColumnPlan {
    pub fn is_constant(&self) -> bool {
        self.predictor.is_none()
    }
}

pub struct ColumnCoder {
    level: Level,
    /// For each predictor, the rotated values minus their predictions.
    differences: [Column; 3],
    half: Column,
}

#[inline(always)]
fn rotate_left<S: Simd>(vector: u32x16<S>, rotation: u32) -> u32x16<S> {
    vector << (rotation % 32) | vector >> (rotation.wrapping_neg() % 32)
}

#[inline(always)]
fn encode_zigzag<S: Simd>(vector: u32x16<S>) -> u32x16<S> {
    vector << 1 ^ (vector.bitcast::<i32x16<S>>() >> 31).bitcast::<u32x16<S>>()
}

/// Returns all ones in the lanes of vector `vector_index` that hold one of `row_count` rows.
#[inline(always)]
fn mask_rows<S: Simd>(simd: S, vector_index: usize, row_count: usize) -> u32x16<S> {
    let lanes = i32x16::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
    ((lanes + ((vector_index * LANE_COUNT) as i32 - row_count as i32)) >> 31).bitcast()
}

/// Returns log2(1 + error) in units of 1/8 bit, from the exponent and mantissa of a float.
#[inline(always)]
fn estimate_size<S: Simd>(errors: u32x16<S>) -> u32x16<S> {
    let floats: f32x16<S> = errors
        .min(i32::MAX as u32)
        .bitcast::<i32x16<S>>()
        .to_float();
    ((floats + 1.0).bitcast::<u32x16<S>>() - 1f32.to_bits()) >> 20
}

/// Returns the rotation that moves the longest run of constant bits to the top. That suits fields
/// that are not aligned with the column, and block numbers, whose two halves are swapped.
#[inline(always)]
fn choose_rotation(varying_bits: u32) -> u32 {
    let (mut run_ends, mut longer_run_ends) = (u32::MAX, !varying_bits);
    while longer_run_ends != 0 {
        run_ends = longer_run_ends;
        longer_run_ends &= longer_run_ends.rotate_left(1);
    }
    run_ends.leading_zeros()
}

impl ColumnCoder {
    pub fn new(level: Level) -> Self {
        Self {
            level,
            differences: Default::default(),
            half: Column::default(),
        }
    }

    /// Appends a column that has no reference. An empty one takes no bytes.
    pub fn encode_column(&mut self, column: &Column, output: &mut Vec<u8>) {
        if column.row_count > 0 {
            let plan = self.plan_column(column, None);
            self.write_column(column, plan, output);
        }
    }

    /// Appends a non-empty `column` as two, which suits two unrelated fields of 16 bits.
    pub fn encode_halves(&mut self, column: &Column, output: &mut Vec<u8>) {
        let mut half = std::mem::take(&mut self.half);
        output.push(HALVES_TAG);
        for shift in [0, 16] {
            half.set_values((column.get_values().iter()).map(|value| value >> shift & 0xffff));
            self.encode_column(&half, output);
        }
        self.half = half;
    }

    /// Chooses the predictor of a non-empty `column`. `reference` has the same number of rows.
    pub fn plan_column(&mut self, column: &Column, reference: Option<(u8, &Column)>) -> ColumnPlan {
        dispatch!(self.level, simd => self.plan_with(simd, column, reference))
    }

    #[inline(always)]
    fn plan_with<S: Simd>(
        &mut self,
        simd: S,
        column: &Column,
        reference: Option<(u8, &Column)>,
    ) -> ColumnPlan {
        let first_value = column.padded_values[0];
        let varying_bits =
            (column.padded_values.iter()).fold(0, |bits, value| bits | value ^ first_value);
        let mut best = ColumnPlan {
            predictor: None,
            base: first_value,
            is_zigzag: false,
            rotation: 0,
            reference_index: reference.map_or(0, |(index, _)| index),
            bits_per_row: 0.0,
        };
        if varying_bits == 0 {
            return best;
        }
        best.rotation = choose_rotation(varying_bits);
        let other = reference.map_or(column, |(_, other)| other);
        let predictors = [
            Predictor::Zero,
            Predictor::PreviousRow,
            Predictor::Reference,
        ];
        let template = best;
        best.bits_per_row = f32::MAX;
        for &predictor in &predictors[..2 + usize::from(reference.is_some())] {
            let plan = self.try_predictor(simd, column, other, predictor, template);
            if plan.bits_per_row < best.bits_per_row {
                best = plan;
            }
        }
        best
    }

    /// Computes the differences from the predictions, and completes `template` with the better of
    /// two bases: the least difference, or a typical one.
    #[inline(always)]
    fn try_predictor<S: Simd>(
        &mut self,
        simd: S,
        column: &Column,
        other: &Column,
        predictor: Predictor,
        template: ColumnPlan,
    ) -> ColumnPlan {
        let (rotation, row_count) = (template.rotation, column.row_count);
        let differences = &mut self.differences[predictor as usize];
        differences.set_row_count(column.row_count);
        let results = &mut differences.get_vectors_mut()[..row_count.div_ceil(LANE_COUNT)];
        let inputs = column.get_vectors().iter().zip(other.get_vectors());
        let mut previous = u32x16::splat(simd, predict_first_value(column, rotation));
        let mut minima = i32x16::splat(simd, i32::MAX);
        for (index, (result, (values, others))) in results.iter_mut().zip(inputs).enumerate() {
            let values = rotate_left(u32x16::load_array_ref(simd, values), rotation);
            let vector = match predictor {
                Predictor::Zero => values,
                Predictor::PreviousRow => values - previous.slide::<15>(values),
                Predictor::Reference => {
                    values - rotate_left(u32x16::load_array_ref(simd, others), rotation)
                }
            };
            previous = values;
            let mask = mask_rows(simd, index, row_count);
            minima = minima.min((vector & mask | !mask >> 1).bitcast::<i32x16<S>>());
            *result = vector.to_array();
        }
        let minimum = minima.reduce_min() as u32;
        let [low, median, high] = sample_quartiles(&results.as_flattened()[..row_count]);
        // The differences of a random walk are centered at zero.
        let is_random_walk = (low < 0) & (high > 0) & (predictor != Predictor::Zero);
        let center = if is_random_walk { 0 } else { median as u32 };
        let (mut sizes, mut zigzag_sizes) = (u32x16::splat(simd, 0), u32x16::splat(simd, 0));
        for (index, vector) in results.iter().enumerate() {
            let vector = u32x16::load_array_ref(simd, vector);
            let mask = mask_rows(simd, index, row_count);
            sizes += estimate_size((vector - minimum) & mask);
            zigzag_sizes += estimate_size(encode_zigzag(vector - center) & mask);
        }
        // Errors around a center vary more in width, which the estimate does not see.
        let (size, zigzag_size) = (sizes.reduce_sum(), zigzag_sizes.reduce_sum() / 16 * 17);
        let argument_bits = [0.0, 32.0, 8.0][predictor as usize];
        ColumnPlan {
            predictor: Some(predictor),
            base: if zigzag_size < size { center } else { minimum },
            is_zigzag: zigzag_size < size,
            bits_per_row: (size.min(zigzag_size) as f32 / 8.0 + argument_bits) / row_count as f32,
            ..template
        }
    }

    /// Estimates the bits per row of a coder of single bytes, from how often a byte equals the one
    /// in the previous row or the row before that.
    pub fn estimate_byte_entropy(&self, column: &Column) -> f32 {
        dispatch!(self.level, simd => {
            let mut previous = u32x16::splat(simd, !column.padded_values[0]);
            // One counter for each byte of each lane. A column has at most 64 vectors.
            let mut counts = u8x64::splat(simd, 0);
            for (index, vector) in column.get_vectors().iter().enumerate() {
                let vector = u32x16::load_array_ref(simd, vector);
                let padding = !mask_rows(simd, index, column.row_count);
                for earlier in [previous.slide::<15>(vector), previous.slide::<14>(vector)] {
                    let changes: u8x64<_> = (vector ^ earlier | padding).bitcast();
                    counts += changes.min(1) ^ 1;
                }
                previous = vector;
            }
            let counts: u32x16<_> = counts.bitcast();
            let even = (counts & 0x00ff_00ff).reduce_sum();
            let odd = (counts >> 8 & 0x00ff_00ff).reduce_sum();
            let pair_count = 2.0 * column.row_count as f32;
            let get_share = |count: u32| (count as f32 / pair_count).max(1.0 / 256.0);
            let get_shares = |counts: u32| get_share(counts & 0xffff) * get_share(counts >> 16);
            -(get_shares(even) * get_shares(odd)).log2()
        })
    }

    /// Appends `column`. `plan` is the result of the latest call of [`Self::plan_column`].
    pub fn write_column(&mut self, column: &Column, plan: ColumnPlan, output: &mut Vec<u8>) {
        let base_length = 4 - plan.base.leading_zeros() as u8 / 8;
        let predictor_number = plan
            .predictor
            .map_or(CONSTANT_COLUMN, |predictor| predictor as u8);
        output.push(
            base_length
                | predictor_number << PREDICTOR_SHIFT
                | (u8::from(plan.is_zigzag) * IS_ZIGZAG)
                | (u8::from(plan.rotation != 0) * IS_ROTATED),
        );
        append_prefix(output, &plan.base.to_le_bytes(), base_length.into());
        let Some(predictor) = plan.predictor else {
            return;
        };
        output.extend((plan.rotation != 0).then_some(plan.rotation as u8));
        match predictor {
            Predictor::Zero => {}
            Predictor::PreviousRow => {
                output.extend_from_slice(&predict_first_value(column, plan.rotation).to_le_bytes());
            }
            Predictor::Reference => output.push(plan.reference_index),
        }
        let errors = &mut self.differences[predictor as usize];
        dispatch!(self.level, simd => {
            for (index, values) in errors.get_vectors_mut().iter_mut().enumerate() {
                let mut vector = u32x16::load_array_ref(simd, values) - plan.base;
                if plan.is_zigzag {
                    vector = encode_zigzag(vector);
                }
                *values = (vector & mask_rows(simd, index, column.row_count)).to_array();
            }
            for (index, block) in errors.padded_values.as_chunks().0.iter().enumerate() {
                let count = BLOCK_LENGTH.min(column.row_count - index * BLOCK_LENGTH);
                pack_block(simd, block, count, output);
            }
        })
    }

    /// Reads a column of `row_count` rows. Each of `references` must have as many.
    pub fn decode_column(
        &mut self,
        input: &mut Input,
        row_count: usize,
        references: &[Column],
        column: &mut Column,
    ) -> Option<()> {
        column.set_row_count(row_count);
        if row_count == 0 {
            return Some(());
        }
        let decode_after_tag = |tag: u8, input: &mut Input, column: &mut Column| dispatch!(self.level, simd => decode_values(simd, tag, input, references, column));
        let tag = input.read_u8()?;
        if tag != HALVES_TAG {
            return decode_after_tag(tag, input, column);
        }
        self.half.set_row_count(row_count);
        decode_after_tag(input.read_u8()?, input, column)?;
        decode_after_tag(input.read_u8()?, input, &mut self.half)?;
        for (low, high) in column
            .padded_values
            .iter_mut()
            .zip(&self.half.padded_values)
        {
            *low |= high << 16;
        }
        Some(())
    }
}

/// Returns a predecessor of the first row that makes its difference equal to the second row's.
#[inline(always)]
fn predict_first_value(column: &Column, rotation: u32) -> u32 {
    let (first, second) = (column.padded_values[0], column.padded_values[1]);
    (first.rotate_left(rotation).wrapping_mul(2)).wrapping_sub(second.rotate_left(rotation))
}

#[inline(always)]
fn decode_values<S: Simd>(
    simd: S,
    tag: u8,
    input: &mut Input,
    references: &[Column],
    column: &mut Column,
) -> Option<()> {
    (tag & BASE_LENGTH_MASK <= 4 && tag < HALVES_TAG).then_some(())?;
    let base = input.read_integer((tag & BASE_LENGTH_MASK).into())?;
    let predictor = match tag >> PREDICTOR_SHIFT & 3 {
        0 => Predictor::Zero,
        1 => Predictor::PreviousRow,
        2 => Predictor::Reference,
        _ => {
            column.get_vectors_mut().fill([base; LANE_COUNT]);
            return Some(());
        }
    };
    let rotation = input.read_integer(usize::from(tag & IS_ROTATED != 0))?;
    let (initial_value, others) = match predictor {
        Predictor::Zero => (0, &[][..]),
        Predictor::PreviousRow => (input.read_integer(4)?, &[][..]),
        Predictor::Reference => (
            0,
            references.get(usize::from(input.read_u8()?))?.get_vectors(),
        ),
    };
    let row_count = column.row_count;
    for (index, block) in column
        .padded_values
        .as_chunks_mut()
        .0
        .iter_mut()
        .enumerate()
    {
        unpack_block(
            input,
            BLOCK_LENGTH.min(row_count - index * BLOCK_LENGTH),
            block,
        )?;
    }
    let (zero, mut previous_value) = (u32x16::splat(simd, 0), initial_value);
    for (index, values) in column.get_vectors_mut().iter_mut().enumerate() {
        let mut vector = u32x16::load_array_ref(simd, values);
        if tag & IS_ZIGZAG != 0 {
            vector = vector >> 1 ^ (zero - (vector & 1));
        }
        vector += base;
        match predictor {
            Predictor::Zero => {}
            Predictor::PreviousRow => {
                vector += zero.slide::<15>(vector);
                vector += zero.slide::<14>(vector);
                vector += zero.slide::<12>(vector);
                vector += zero.slide::<8>(vector);
                let sum = vector[LANE_COUNT - 1];
                vector += previous_value;
                previous_value = previous_value.wrapping_add(sum);
            }
            Predictor::Reference => {
                vector += rotate_left(u32x16::load_array_ref(simd, others.get(index)?), rotation);
            }
        }
        *values = rotate_left(vector, rotation.wrapping_neg()).to_array();
    }
    Some(())
}
