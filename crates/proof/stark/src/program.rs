//! Symbolic expressions flattened to straight-line code, with shared subexpressions computed once.

use std::collections::HashMap;

use p3_air::symbolic::{BaseEntry, BaseLeaf, SymbolicExpr, SymbolicExpression};
use p3_lookup::Lookup;

use crate::config::Val;

/// Instruction `i` writes register `i`. Operands are registers of earlier instructions.
#[derive(Default)]
pub struct Program {
    pub instructions: Vec<Instruction>,
    /// The register of each compiled expression.
    pub outputs: Vec<usize>,
    /// The messages of each lookup.
    pub lookups: Vec<Vec<Message>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Instruction {
    Load(BaseEntry, usize),
    RowSelector(RowSelector),
    Constant(Val),
    Add(usize, usize),
    Subtract(usize, usize),
    Multiply(usize, usize),
    Negate(usize),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum RowSelector {
    First,
    Last,
    Transition,
}

/// The registers that hold one bus message.
pub struct Message {
    pub fields: Vec<usize>,
    pub count: usize,
    /// The branch selector, if the lookup is exclusive.
    pub flag: Option<usize>,
}

/// The columns that a program reads, in the current row and in the next.
#[derive(Default)]
pub struct Reads {
    pub main: [Vec<usize>; 2],
    pub preprocessed: [Vec<usize>; 2],
}

impl Program {
    pub fn compile(expressions: &[SymbolicExpression<Val>], lookups: &[Lookup<Val>]) -> Self {
        let mut compiler = Compiler::default();
        let outputs = expressions.iter().map(|expression| compiler.emit(expression)).collect();
        let mut compile_message = |lookup: &Lookup<Val>, index: usize| Message {
            fields: lookup.elements[index].iter().map(|field| compiler.emit(field)).collect(),
            count: compiler.emit(&lookup.multiplicities[index]),
            flag: lookup.flags.as_ref().map(|flags| compiler.emit(&flags[index])),
        };
        let lookups = lookups
            .iter()
            .map(|lookup| (0..lookup.elements.len()).map(|i| compile_message(lookup, i)).collect())
            .collect();
        Self { instructions: compiler.instructions, outputs, lookups }
    }

    pub fn has_selectors(&self) -> bool {
        self.instructions
            .iter()
            .any(|instruction| matches!(instruction, Instruction::RowSelector(_)))
    }

    pub fn list_reads(&self) -> Reads {
        let mut reads = Reads::default();
        for instruction in &self.instructions {
            match *instruction {
                Instruction::Load(BaseEntry::Main { offset }, column) => {
                    reads.main[offset].push(column);
                }
                Instruction::Load(BaseEntry::Preprocessed { offset }, column) => {
                    reads.preprocessed[offset].push(column);
                }
                _ => {}
            }
        }
        reads
    }
}

#[derive(Default)]
struct Compiler {
    instructions: Vec<Instruction>,
    /// Expressions share nodes, so a traversal without this map takes exponential time.
    register_by_node: HashMap<*const SymbolicExpression<Val>, usize>,
    register_by_instruction: HashMap<Instruction, usize>,
}

impl Compiler {
    /// Returns the register that holds `node`.
    fn emit(&mut self, node: &SymbolicExpression<Val>) -> usize {
        if let Some(&register) = self.register_by_node.get(&(&raw const *node)) {
            return register;
        }
        let instruction = match node {
            SymbolicExpr::Leaf(BaseLeaf::Variable(v)) => Instruction::Load(v.entry, v.index),
            SymbolicExpr::Leaf(BaseLeaf::IsFirstRow) => {
                Instruction::RowSelector(RowSelector::First)
            }
            SymbolicExpr::Leaf(BaseLeaf::IsLastRow) => Instruction::RowSelector(RowSelector::Last),
            SymbolicExpr::Leaf(BaseLeaf::IsTransition) => {
                Instruction::RowSelector(RowSelector::Transition)
            }
            SymbolicExpr::Leaf(BaseLeaf::Constant(value)) => Instruction::Constant(*value),
            SymbolicExpr::Add { x, y, .. } => Instruction::Add(self.emit(x), self.emit(y)),
            SymbolicExpr::Sub { x, y, .. } => Instruction::Subtract(self.emit(x), self.emit(y)),
            SymbolicExpr::Mul { x, y, .. } => Instruction::Multiply(self.emit(x), self.emit(y)),
            SymbolicExpr::Neg { x, .. } => Instruction::Negate(self.emit(x)),
        };
        let register = *self.register_by_instruction.entry(instruction).or_insert_with(|| {
            self.instructions.push(instruction);
            self.instructions.len() - 1
        });
        self.register_by_node.insert(node, register);
        register
    }
}
