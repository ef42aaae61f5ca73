//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA ·skimConsts+0(SB)/4, $0x7fffffff  // all but the sign
DATA ·skimConsts+4(SB)/4, $0x32400000  // 3 * 2^-28
DATA ·skimConsts+8(SB)/4, $0x37070000  // 720 * 3 * 2^-28
DATA ·skimConsts+12(SB)/4, $0x42800000 // 64
DATA ·skimConsts+16(SB)/4, $16
DATA ·skimConsts+20(SB)/4, $0x3f000000 // 1/2
GLOBL ·skimConsts(SB), RODATA|NOPTR, $24

// FOLD combines the sixteen lanes of z, and leaves the result in all of them.
#define FOLD(op, z) \
	VSHUFF64X2 $0x4e, z, z, Z15 \
	op         Z15, z, z        \
	VSHUFF64X2 $0xb1, z, z, Z15 \
	op         Z15, z, z        \
	VPSHUFD    $0x4e, z, Z15    \
	op         Z15, z, z        \
	VPSHUFD    $0xb1, z, Z15    \
	op         Z15, z, z

// KEEP stores Z0, and keeps the greatest magnitudes in z.
#define KEEP(at, z) \
	VMOVUPS  Z0, at(DI)(AX*1) \
	VRANGEPS $0x0b, Z0, z, z

#define FIELDS(at, z) \
	VMOVUPS     at(R8)(AX*1), Z0 \
	VCVTDQ2PS   at(SI)(AX*1), Z1 \
	VFMADD213PS Z2, Z3, Z0       \
	VFMADD231PS Z1, Z4, Z0       \
	KEEP(at, z)

#define SINGLES(at, z) \
	VADDPS at(SI)(AX*1), Z2, Z0 \
	KEEP(at, z)

TEXT ·coarsen512(SB), NOSPLIT, $0-28
	MOVQ  dst+0(FP), DI
	MOVQ  columns+8(FP), BX
	MOVQ  n+16(FP), CX
	LEAQ  ·Counting(SB), R8
	VPXOR X5, X5, X5
	VPXOR X6, X6, X6

column:
	MOVQ         Coarse_Fields(BX), SI
	VBROADCASTSS Coarse_Offset(BX), Z2
	XORL         AX, AX
	CMPB         Coarse_Singles(BX), $0
	JNE          singles
	VBROADCASTSS Coarse_Step(BX), Z3
	VBROADCASTSS Coarse_Unit(BX), Z4

fields:
	FIELDS(0, Z5)
	FIELDS(64, Z6)
	FIELDS(128, Z5)
	FIELDS(192, Z6)
	ADDQ $256, AX
	CMPQ AX, $(4*const_SkimLen)
	JL   fields
	JMP  next

singles:
	SINGLES(0, Z5)
	SINGLES(64, Z6)
	SINGLES(128, Z5)
	SINGLES(192, Z6)
	ADDQ $256, AX
	CMPQ AX, $(4*const_SkimLen)
	JL   singles

next:
	ADDQ    AX, DI
	ADDQ    $Coarse__size, BX
	DECQ    CX
	JNZ     column
	VPMAXUD Z6, Z5, Z5
	FOLD(VPMAXUD, Z5)
	VMOVSS  X5, largest+24(FP)
	VZEROUPPER
	RET

// TAIL takes the points from AX up to CX. It sets BX to the index of their last vector, and K1 to the lanes that it has.
#define TAIL \
	SUBQ  AX, CX      \
	LEAQ  -1(CX), BX  \
	ANDQ  $-16, BX    \
	MOVL  CX, DX      \
	SUBL  BX, DX      \
	BZHIL DX, R13, DX \
	KMOVW DX, K1      \
	ADDQ  AX, BX

// FOLD_HALVES combines the lanes of a into each of the low half of Z1, and those of b into each of the high half.
#define FOLD_HALVES(op, a, b) \
	VSHUFF64X2 $0x44, b, a, Z0   \
	VSHUFF64X2 $0xee, b, a, Z1   \
	op         Z0, Z1, Z1        \
	VSHUFF64X2 $0xb1, Z1, Z1, Z0 \
	op         Z0, Z1, Z1        \
	VPERMILPS  $0x4e, Z1, Z0     \
	op         Z0, Z1, Z1        \
	VPERMILPS  $0xb1, Z1, Z0     \
	op         Z0, Z1, Z1

// MEANS leaves in every lane of Z20, Z21 and Z22 the mean time, the mean value and the size of the bucket at an edge.
// Where times count the points, their mean needs no sum, and the values take both accumulators.
#define MEANS(edge, sixteen, more, even, thirtyTwo, moreEven, summed) \
	MOVQ         (edge)(R9), AX            \
	MOVQ         (edge+8)(R9), CX          \
	TAIL                                   \
	VPBROADCASTD CX, Z22                   \
	VCVTDQ2PS    Z22, Z22                  \
	VMOVUPS.Z    (DI)(BX*4), K1, Z21       \
	TESTQ        R14, R14                  \
	JZ           even                      \
	VMOVUPS.Z    (SI)(BX*4), K1, Z20       \
	JMP          more                      \
sixteen:                                   \
	VADDPS       (SI)(AX*4), Z20, Z20      \
	VADDPS       (DI)(AX*4), Z21, Z21      \
	ADDQ         $16, AX                   \
more:                                      \
	CMPQ         AX, BX                    \
	JL           sixteen                   \
	FOLD_HALVES(VADDPS, Z20, Z21)          \
	VDIVPS       Z22, Z1, Z1               \
	VSHUFF64X2   $0x00, Z1, Z1, Z20        \
	VSHUFF64X2   $0xff, Z1, Z1, Z21        \
	JMP          summed                    \
even:                                      \
	MOVQ         AX, DX                    \
	SUBQ         Skim_Base(R8), DX         \
	LEAQ         -1(CX)(DX*2), DX          \
	VPBROADCASTD DX, Z20                   \
	VCVTDQ2PS    Z20, Z20                  \
	VMULPS.BCST  ·skimConsts+20(SB), Z20, Z20 \
	VPXOR        X1, X1, X1                \
	ADDQ         $16, AX                   \
	JMP          moreEven                  \
thirtyTwo:                                 \
	VADDPS       -64(DI)(AX*4), Z21, Z21   \
	VADDPS       (DI)(AX*4), Z1, Z1        \
	ADDQ         $32, AX                   \
moreEven:                                  \
	CMPQ         AX, BX                    \
	JL           thirtyTwo                 \
	JG           2(PC)                     \
	VADDPS       -64(DI)(AX*4), Z21, Z21   \
	VADDPS       Z1, Z21, Z21              \
	FOLD(VADDPS, Z21)                      \
	VDIVPS       Z22, Z21, Z21             \
summed:

// RANK keeps each lane's greatest of Z1 in Z10, and its next greatest in Z11.
#define RANK \
	VPMINUD Z1, Z10, Z0  \
	VPMAXUD Z1, Z10, Z10 \
	VPMAXUD Z0, Z11, Z11

// AREAS ranks the keys of sixteen points.
#define AREAS(at) \
	VMOVUPS      at(SI)(AX*4), Z1     \
	VFNMADD213PS Z4, Z3, Z1           \
	VFMADD231PS  at(DI)(AX*4), Z2, Z1 \
	VPTERNLOGD   $0xea, Z12, Z14, Z1  \
	RANK                              \
	VPSUBD       Z17, Z12, Z12

// R8 is the Skim, R9 the bucket's place in Edges, R10 the buckets done, R12 the mask of a place, Z7 and Z9 the anchor,
// Z14 the bits of a key that hold an area, and Z16 the places in a first vector. SI and DI are shifted so that edges
// index them. Means are taken a bucket early, so that a pick waits only for the one before it.
TEXT ·skim512(SB), NOSPLIT, $0-40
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
	MOVL         $-1, R13
	MOVL         Skim_Places(R8), R12
	DECL         R12
	VPBROADCASTD R12, Z16
	VPANDND.BCST ·skimConsts+0(SB), Z16, Z14
	VPSUBD       ·counting32(SB), Z16, Z16
	VPBROADCASTD ·skimConsts+16(SB), Z17
	VMOVSS       keep+24(FP), X8
	VBROADCASTSS Skim_AnchorX(R8), Z7
	VBROADCASTSS Skim_AnchorY(R8), Z9
	MEANS(8, firstSums, moreFirstSums, firstEven, firstEvenSums, moreFirstEvenSums, firstSummed)

bucket:
	VSUBPS      Z7, Z20, Z2 // run
	VSUBPS      Z9, Z21, Z3 // rise
	VMULPS      Z9, Z2, Z4
	VFMSUB231PS Z7, Z3, Z4
	VMOVAPS     X22, X13
	LEAQ        1(R10), AX
	CMPQ        AX, n+16(FP)
	JGE         areas
	MEANS(16, sums, moreSums, even, evenSums, moreEvenSums, summed)

areas:
	MOVQ      (R9), AX
	MOVQ      8(R9), CX
	TAIL
	VMOVDQA64 Z16, Z12
	VPXOR     X10, X10, X10
	VPXOR     X11, X11, X11
	ADDQ      $16, AX
	JMP       more

thirtyTwo:
	AREAS(-64)
	AREAS(0)
	ADDQ $32, AX

more:
	CMPQ AX, BX
	JL   thirtyTwo
	JG   last
	AREAS(-64)

last:
	MOVQ         BX, AX
	VMOVUPS.Z    (SI)(AX*4), K1, Z1
	VFNMADD213PS Z4, Z3, Z1
	VFMADD231PS  (DI)(AX*4), Z2, K1, Z1
	VPTERNLOGD.Z $0xea, Z12, Z14, K1, Z1
	RANK
	VMOVDQA64    Z10, Z5
	FOLD(VPMAXUD, Z5)
	VMOVD        X5, AX
	ANDNL        R12, AX, AX
	ADDQ         (R9), AX

	// The pick is proved if no other area reaches the limit.
	VMOVSS       ·skimConsts+8(SB), X0
	VFMADD231SS  ·skimConsts+4(SB), X13, X0 // doubt
	VMULSS       Skim_SizeX(R8), X0, X1
	VMULSS       ·skimConsts+12(SB), X1, X4
	VUCOMISS     X4, X2
	JBE          stop
	VDIVSS       X2, X1, X4
	VSUBSS       X4, X8, X4                 // the share of the top to keep
	VANDPS.BCST  ·skimConsts+0(SB), X3, X3
	VMULSS       Skim_SizeY(R8), X2, X2
	VMULSS       X0, X2, X2
	VFMADD231SS  X1, X3, X2                 // margin
	VFMSUB132SS  X4, X2, X5
	VBROADCASTSS X5, Z5
	VCMPPS       $0x15, Z5, Z10, K2
	VCMPPS       $0x15, Z5, Z11, K3
	KMOVW        K2, BX
	KMOVW        K3, DX
	BLSRL        BX, BX
	ORL          BX, DX
	JNZ          stop

	VBROADCASTSS (SI)(AX*4), Z7
	VBROADCASTSS (DI)(AX*4), Z9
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

// BETTER keeps each lane's lowest and highest of Z0 in Z2 and Z3, and the first indexes that had them in Z4 and Z5.
#define BETTER \
	VCMPPS    $0x11, Z2, Z0, K2 \
	VCMPPS    $0x1e, Z3, Z0, K3 \
	VMINPS    Z0, Z2, Z2        \
	VMAXPS    Z0, Z3, Z3        \
	VMOVDQA32 Z6, K2, Z4        \
	VMOVDQA32 Z6, K3, Z5

// Lanes past a bucket's end take its first number, and so never beat it.
TEXT ·corners512(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         y+8(FP), SI
	MOVQ         edges+16(FP), R9
	MOVQ         n+24(FP), R10
	MOVQ         base+32(FP), R12
	MOVL         $-1, R13
	VPBROADCASTD ·skimConsts+16(SB), Z17
	VPTERNLOGD   $0xff, Z17, Z17, Z18
	VPXORD.BCST  ·skimConsts+0(SB), Z18, Z19 // the sign

bucket:
	MOVQ         (R9), AX
	MOVQ         8(R9), CX
	SUBQ         R12, AX
	SUBQ         R12, CX
	MOVL         AX, (DI)
	LEAL         -1(CX), DX
	MOVL         DX, 12(DI)
	TAIL
	VBROADCASTSS (SI)(AX*4), Z7
	VMOVAPS      Z7, Z2
	VMOVAPS      Z7, Z3
	VPBROADCASTD AX, Z4
	VMOVDQA32    Z4, Z5
	VPADDD       ·counting32(SB), Z4, Z6
	JMP          more

sixteen:
	VMOVUPS (SI)(AX*4), Z0
	BETTER
	VPADDD  Z17, Z6, Z6
	ADDQ    $16, AX

more:
	CMPQ          AX, BX
	JL            sixteen
	VBLENDMPS     (SI)(AX*4), Z7, K1, Z0
	BETTER
	VPXORD        Z19, Z3, Z3
	FOLD_HALVES(VMINPS, Z2, Z3)
	VSHUFF64X2    $0x00, Z1, Z1, Z0
	VSHUFF64X2    $0xff, Z1, Z1, Z1
	VCMPPS        $12, Z0, Z2, K2
	VCMPPS        $12, Z1, Z3, K3
	VMOVDQA32     Z18, K2, Z4
	VMOVDQA32     Z18, K3, Z5
	FOLD_HALVES(VPMINUD, Z4, Z5)
	VEXTRACTI32X4 $2, Z1, X0
	VPMINUD       X0, X1, X2
	VPMAXUD       X0, X1, X3
	VMOVD         X2, 4(DI)
	VMOVD         X3, 8(DI)
	ADDQ          $16, DI
	ADDQ          $8, R9
	DECQ          R10
	JNZ           bucket
	VZEROUPPER
	RET
