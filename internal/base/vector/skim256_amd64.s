//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "singles256_amd64.h"

// Sixteen lanes of ones and sixteen of zeros. The mask of the first n lanes begins n lanes before the middle.
DATA ·firstLanes+0(SB)/8, $-1
DATA ·firstLanes+8(SB)/8, $-1
DATA ·firstLanes+16(SB)/8, $-1
DATA ·firstLanes+24(SB)/8, $-1
DATA ·firstLanes+32(SB)/8, $-1
DATA ·firstLanes+40(SB)/8, $-1
DATA ·firstLanes+48(SB)/8, $-1
DATA ·firstLanes+56(SB)/8, $-1
GLOBL ·firstLanes(SB), RODATA|NOPTR, $128

DATA ·eight32+0(SB)/4, $8
GLOBL ·eight32(SB), RODATA|NOPTR, $4

// KEEP stores Y0, and keeps the greatest magnitudes in y.
#define KEEP(at, y) \
	VMOVUPS Y0, at(DI)(AX*1) \
	VPAND   Y7, Y0, Y0       \
	VPMAXUD Y0, y, y

#define FIELDS(at, y) \
	VMOVUPS     at(R8)(AX*1), Y0 \
	VCVTDQ2PS   at(SI)(AX*1), Y1 \
	VFMADD213PS Y2, Y3, Y0       \
	VFMADD231PS Y1, Y4, Y0       \
	KEEP(at, y)

#define SINGLES(at, y) \
	VADDPS at(SI)(AX*1), Y2, Y0 \
	KEEP(at, y)

TEXT ·coarsen256(SB), NOSPLIT, $0-28
	MOVQ         dst+0(FP), DI
	MOVQ         columns+8(FP), BX
	MOVQ         n+16(FP), CX
	LEAQ         ·Counting(SB), R8
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPBROADCASTD ·skimConsts+0(SB), Y7

column:
	MOVQ         Coarse_Fields(BX), SI
	VBROADCASTSS Coarse_Offset(BX), Y2
	XORL         AX, AX
	CMPB         Coarse_Singles(BX), $0
	JNE          singles
	VBROADCASTSS Coarse_Step(BX), Y3
	VBROADCASTSS Coarse_Unit(BX), Y4

fields:
	FIELDS(0, Y5)
	FIELDS(32, Y6)
	FIELDS(64, Y5)
	FIELDS(96, Y6)
	ADDQ $128, AX
	CMPQ AX, $(4*const_SkimLen)
	JL   fields
	JMP  next

singles:
	SINGLES(0, Y5)
	SINGLES(32, Y6)
	SINGLES(64, Y5)
	SINGLES(96, Y6)
	ADDQ $128, AX
	CMPQ AX, $(4*const_SkimLen)
	JL   singles

next:
	ADDQ    AX, DI
	ADDQ    $Coarse__size, BX
	DECQ    CX
	JNZ     column
	VPMAXUD Y6, Y5, Y5
	FOLD(VPMAXUD, Y5)
	VMOVSS  X5, largest+24(FP)
	VZEROUPPER
	RET

// TAIL takes the CX-AX points from AX in steps. It sets CX to their number, BX to the index of their last step, and DX
// so that the mask of the lanes which that has is at 64(R13)(DX*4).
#define TAIL(step) \
	SUBQ AX, CX     \
	LEAQ -1(CX), BX \
	ANDQ $-step, BX \
	MOVQ BX, DX     \
	SUBQ CX, DX     \
	ADDQ AX, BX

// MEANS leaves in every lane of Y6 and Y8 the mean time and value of the bucket at an edge. Each sum has sixteen lanes,
// as the bound on its roundings requires. Where times count the points, their mean needs no sum.
#define MEANS(edge, sixteen, more, even, sixteenEven, moreEven, summed) \
	MOVQ         (edge)(R9), AX            \
	MOVQ         (edge+8)(R9), CX          \
	TAIL(16)                               \
	VMOVD        CX, X5                    \
	VPBROADCASTD X5, Y5                    \
	VCVTDQ2PS    Y5, Y5                    \
	VMOVDQU      64(R13)(DX*4), Y0         \
	VMOVDQU      96(R13)(DX*4), Y1         \
	VMASKMOVPS   (DI)(BX*4), Y0, Y8        \
	VMASKMOVPS   32(DI)(BX*4), Y1, Y9      \
	TESTQ        R14, R14                  \
	JZ           even                      \
	VMASKMOVPS   (SI)(BX*4), Y0, Y6        \
	VMASKMOVPS   32(SI)(BX*4), Y1, Y7      \
	JMP          more                      \
sixteen:                                   \
	VADDPS       (SI)(AX*4), Y6, Y6        \
	VADDPS       32(SI)(AX*4), Y7, Y7      \
	VADDPS       (DI)(AX*4), Y8, Y8        \
	VADDPS       32(DI)(AX*4), Y9, Y9      \
	ADDQ         $16, AX                   \
more:                                      \
	CMPQ         AX, BX                    \
	JL           sixteen                   \
	VADDPS       Y7, Y6, Y6                \
	FOLD(VADDPS, Y6)                       \
	VDIVPS       Y5, Y6, Y6                \
	JMP          summed                    \
even:                                      \
	MOVQ         AX, DX                    \
	SUBQ         Skim_Base(R8), DX         \
	LEAQ         -1(CX)(DX*2), DX          \
	VMOVD        DX, X6                    \
	VCVTDQ2PS    X6, X6                    \
	VMULSS       ·skimConsts+20(SB), X6, X6 \
	VBROADCASTSS X6, Y6                    \
	JMP          moreEven                  \
sixteenEven:                               \
	VADDPS       (DI)(AX*4), Y8, Y8        \
	VADDPS       32(DI)(AX*4), Y9, Y9      \
	ADDQ         $16, AX                   \
moreEven:                                  \
	CMPQ         AX, BX                    \
	JL           sixteenEven               \
summed:                                    \
	VADDPS       Y9, Y8, Y8                \
	FOLD(VADDPS, Y8)                       \
	VDIVPS       Y5, Y8, Y8

// RANK keeps each lane's greatest of Y1 in Y10, and its next greatest in Y11.
#define RANK \
	VPMINUD Y1, Y10, Y0  \
	VPMAXUD Y1, Y10, Y10 \
	VPMAXUD Y0, Y11, Y11

// AREAS ranks the keys of eight points.
#define AREAS(at) \
	VMOVUPS      at(SI)(AX*4), Y1     \
	VFNMADD213PS Y4, Y3, Y1           \
	VFMADD231PS  at(DI)(AX*4), Y2, Y1 \
	VPAND        Y14, Y1, Y1          \
	VPOR         Y12, Y1, Y1          \
	RANK                              \
	VPSUBD       Y15, Y12, Y12

// As skim512, with the same general registers but for R13, which points to the masks. Y7 and Y9 are the anchor until
// the means need them, Y14 the bits of a key that hold an area, and Y13 the places in a first vector.
TEXT ·skim256(SB), NOSPLIT, $0-40
	MOVQ         s+0(FP), R8
	MOVQ         picks+8(FP), R11
	MOVQ         Skim_Edges(R8), R9
	MOVQ         Skim_X(R8), SI
	MOVQ         Skim_Y(R8), DI
	LEAQ         ·Counting(SB), R14
	SUBQ         SI, R14             // zero if the times count the points
	MOVQ         Skim_Base(R8), AX
	SHLQ         $2, AX
	SUBQ         AX, SI
	SUBQ         AX, DI
	XORQ         R10, R10
	LEAQ         ·firstLanes(SB), R13
	MOVL         Skim_Places(R8), R12
	DECL         R12
	VMOVD        R12, X13
	VPBROADCASTD X13, Y13
	VPBROADCASTD ·skimConsts+0(SB), Y14
	VPANDN       Y14, Y13, Y14
	VPSUBD       ·counting32(SB), Y13, Y13
	VPBROADCASTD ·eight32(SB), Y15
	MEANS(8, firstSums, moreFirstSums, firstEven, firstEvenSums, moreFirstEvenSums, firstSummed)
	VBROADCASTSS Skim_AnchorX(R8), Y7
	VBROADCASTSS Skim_AnchorY(R8), Y9

bucket:
	VSUBPS      Y7, Y6, Y2 // run
	VSUBPS      Y9, Y8, Y3 // rise
	VMULPS      Y9, Y2, Y4
	VFMSUB231PS Y7, Y3, Y4
	LEAQ        1(R10), AX
	CMPQ        AX, n+16(FP)
	JGE         areas
	MEANS(16, sums, moreSums, even, evenSums, moreEvenSums, summed)

areas:
	MOVQ    (R9), AX
	MOVQ    8(R9), CX
	TAIL(8)
	VMOVDQA Y13, Y12
	VPXOR   X10, X10, X10
	VPXOR   X11, X11, X11
	ADDQ    $8, AX
	JMP     more

sixteen:
	AREAS(-32)
	AREAS(0)
	ADDQ $16, AX

more:
	CMPQ AX, BX
	JL   sixteen
	JG   last
	AREAS(-32)

last:
	VMOVDQU      64(R13)(DX*4), Y5
	VMASKMOVPS   (SI)(BX*4), Y5, Y1
	VMASKMOVPS   (DI)(BX*4), Y5, Y0
	VFNMADD213PS Y4, Y3, Y1
	VFMADD231PS  Y0, Y2, Y1
	VPAND        Y14, Y1, Y1
	VPOR         Y12, Y1, Y1
	VPAND        Y5, Y1, Y1
	RANK
	VMOVDQA      Y10, Y5
	FOLD(VPMAXUD, Y5)
	VMOVD        X5, AX
	ANDNL        R12, AX, AX
	ADDQ         (R9), AX

	// The pick is proved if no other area reaches the limit.
	MOVQ         16(R9), CX
	SUBQ         8(R9), CX
	VMOVD        CX, X1
	VCVTDQ2PS    X1, X1
	VMOVSS       ·skimConsts+8(SB), X0
	VFMADD231SS  ·skimConsts+4(SB), X1, X0 // doubt
	VMULSS       Skim_SizeX(R8), X0, X1
	VMULSS       ·skimConsts+12(SB), X1, X4
	VUCOMISS     X4, X2
	JBE          stop
	VDIVSS       X2, X1, X4
	VMOVSS       keep+24(FP), X7
	VSUBSS       X4, X7, X4                // the share of the top to keep
	VMOVSS       ·skimConsts+0(SB), X7
	VANDPS       X7, X3, X3
	VMULSS       Skim_SizeY(R8), X2, X2
	VMULSS       X0, X2, X2
	VFMADD231SS  X1, X3, X2                // margin
	VFMSUB132SS  X4, X2, X5
	VBROADCASTSS X5, Y5
	VCMPPS       $0x15, Y5, Y10, Y10
	VCMPPS       $0x15, Y5, Y11, Y11
	VMOVMSKPS    Y10, BX
	VMOVMSKPS    Y11, DX
	BLSRL        BX, BX
	ORL          BX, DX
	JNZ          stop

	VBROADCASTSS (SI)(AX*4), Y7
	VBROADCASTSS (DI)(AX*4), Y9
	SUBQ         Skim_Base(R8), AX
	MOVL         AX, (R11)(R10*4)
	ADDQ         $8, R9
	INCQ         R10
	CMPQ         R10, n+16(FP)
	JL           bucket

stop:
	MOVQ R10, done+32(FP)
	VZEROUPPER
	RET

// Lanes past a bucket's end take its first number, and so never beat it.
TEXT ·corners256(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         y+8(FP), SI
	MOVQ         edges+16(FP), R9
	MOVQ         n+24(FP), R10
	MOVQ         base+32(FP), R12
	LEAQ         ·firstLanes(SB), R13
	VPBROADCASTD ·eight32(SB), Y15

bucket:
	MOVQ         (R9), AX
	MOVQ         8(R9), CX
	SUBQ         R12, AX
	SUBQ         R12, CX
	MOVL         AX, (DI)
	LEAL         -1(CX), DX
	MOVL         DX, 12(DI)
	TAIL(8)
	VBROADCASTSS (SI)(AX*4), Y7
	VMOVAPS      Y7, Y2
	VMOVAPS      Y7, Y3
	VMOVD        AX, X4
	VPBROADCASTD X4, Y4
	VMOVDQA      Y4, Y5
	VPADDD       ·counting32(SB), Y4, Y6
	JMP          more

eight:
	VMOVUPS (SI)(AX*4), Y0
	BETTER
	VPADDD  Y15, Y6, Y6
	ADDQ    $8, AX

more:
	CMPQ       AX, BX
	JL         eight
	VMOVDQU    64(R13)(DX*4), Y1
	VMASKMOVPS (SI)(AX*4), Y1, Y0
	VBLENDVPS  Y1, Y0, Y7, Y0
	BETTER
	FIRST(VMINPS, Y2, Y4)
	FIRST(VMAXPS, Y3, Y5)
	VPMINUD    X4, X5, X2
	VPMAXUD    X4, X5, X3
	VMOVD      X2, 4(DI)
	VMOVD      X3, 8(DI)
	ADDQ       $16, DI
	ADDQ       $8, R9
	DECQ       R10
	JNZ        bucket
	VZEROUPPER
	RET
